openapi: 3.0.3
info:
  title: proofrelay gateway
  version: "1"
  description: >
    Decoded data of both ledgers. A gateway is untrusted: verify the `proof` and `header` fields against
    network.toml before you act on an answer, or run your own gateway. Amounts are decimal strings of base units.
paths:
  /v1/ledgers:
    get:
      operationId: listLedgers
      summary: Heights, indexed ranges and denoms of both ledgers.
      responses:
        "200":
          description: Both ledgers.
          content: {application/json: {schema: {$ref: "#/components/schemas/Ledgers"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/ledgers/{ledger}/blocks/{height}:
    get:
      operationId: getBlock
      summary: The header and the summary of a block.
      parameters:
        - {name: ledger, in: path, required: true, schema: {type: string}}
        - {name: height, in: path, required: true, schema: {$ref: "#/components/schemas/Height"}}
      responses:
        "200":
          description: The block.
          content: {application/json: {schema: {$ref: "#/components/schemas/Block"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{address}/balances:
    get:
      operationId: getBalances
      summary: An account's nonzero balances at the latest height.
      parameters:
        - $ref: "#/components/parameters/Address"
        - {name: min_height, in: query, description: Waits up to a second for this height., schema: {$ref: "#/components/schemas/Height"}}
      responses:
        "200":
          description: The balances and their proof.
          content: {application/json: {schema: {$ref: "#/components/schemas/Balances"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{address}/statement:
    get:
      operationId: getStatement
      summary: One page of an account's balance changes.
      description: >
        The balance after `first_height` - 1 plus the rows of all pages equals the balance after `last_height`.
        A range that is not completely indexed gives status 410, or 503 while the gateway may still copy it.
      parameters:
        - $ref: "#/components/parameters/Address"
        - {name: first_height, in: query, description: By default the start of the complete history. That gives 503 while the gateway is copying earlier blocks., schema: {$ref: "#/components/schemas/Height"}}
        - {name: last_height, in: query, description: By default the latest height., schema: {$ref: "#/components/schemas/Height"}}
        - {name: start_time, in: query, description: Inclusive., schema: {$ref: "#/components/schemas/Time"}}
        - {name: end_time, in: query, description: Exclusive., schema: {$ref: "#/components/schemas/Time"}}
        - {name: memo, in: query, description: Selects exactly this memo. A page may then be short or empty., schema: {type: string}}
        - {name: order, in: query, schema: {type: string, enum: [ascending, descending], default: ascending}}
        - {name: limit, in: query, description: At most 100 with proofs., schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: cursor, in: query, description: The `next_cursor` of the previous page of this address., schema: {type: string}}
        - {name: include_proofs, in: query, schema: {type: boolean, default: false}}
        - name: include_balances
          in: query
          description: Adds the balances before and after the whole range, whatever the page and the `memo`. Ask for them with one page only.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/Statement"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{address}/payment:
    get:
      operationId: getPayment
      summary: The one transaction of this sender that used a payment ID.
      description: >
        Pass either `id` or `payment_id`. An ID that is used, but whose block the gateway lacks, gives status 410 or 503.
        No error shows that a payment was not made.
      parameters:
        - $ref: "#/components/parameters/Address"
        - {name: id, in: query, description: "The sender's own identifier, exactly as it was signed.", schema: {type: string}}
        - {name: payment_id, in: query, description: The hash of that identifier., schema: {$ref: "#/components/schemas/PaymentID"}}
      responses:
        "200":
          description: >
            The transaction, with `payment_proof`, or the state `unused`, with `lookups`. That state is not final, because
            a transaction that is already signed may still use the ID.
          content: {application/json: {schema: {$ref: "#/components/schemas/Transaction"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/transactions:
    post:
      operationId: submitTransaction
      summary: Submits a signed transaction. Repeating the request is always safe.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [transaction]
              properties: {transaction: {$ref: "#/components/schemas/Bytes"}}
      responses:
        "202":
          description: >
            A validator has accepted it, and the gateway resubmits it until it is included or expired. An executed one has
            its current state, or `undetermined` if the gateway lacks its block, or one that may have the outcome of a saved
            transfer. So does one that can no longer execute, if the gateway and its upstreams lack blocks that may have
            executed it. Then do not pay again, and ask another gateway. If another transaction has used its payment ID,
            the answer is that transaction, or `conflict`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Transaction"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/transactions/{id}:
    get:
      operationId: getTransaction
      summary: The most advanced state of a transaction.
      parameters:
        - $ref: "#/components/parameters/ID"
        - {name: ledger_id, in: query, description: By default both are searched. Required with `valid_until_height`., schema: {type: string}}
        - $ref: "#/components/parameters/ValidUntilHeight"
        - $ref: "#/components/parameters/FirstValidHeight"
      responses:
        "200":
          description: The transaction. The state `unknown` says nothing about heights outside `searched_ranges`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Transaction"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/transactions/{id}/events:
    get:
      operationId: streamTransaction
      summary: Server-sent events for each new state of a transaction.
      parameters:
        - $ref: "#/components/parameters/ID"
        - {name: ledger_id, in: query, description: Required without a reference., schema: {type: string}}
        - $ref: "#/components/parameters/ValidUntilHeight"
        - $ref: "#/components/parameters/FirstValidHeight"
        - {name: until, in: query, description: The state that ends the stream., schema: {type: string, enum: [final, saved, credited], default: final}}
      responses:
        "200":
          description: >
            The data of a `state` event is a Transaction, and that of a `failure` event an Error, after which the
            client should reconnect. A `heartbeat` event arrives every second. Close the EventSource after the last state.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
components:
  parameters:
    Address: {name: address, in: path, required: true, description: Its prefix selects the ledger., schema: {type: string}}
    ID:
      name: id
      in: path
      required: true
      description: >
        The ID, or the reference: the ID, a period and the signed bytes in base64url. Only a reference gives
        `not_included`, because it proves the ledger and both heights. If another transaction has used the payment ID
        of a reference, the answer is that transaction, or `conflict`.
      schema: {type: string}
    ValidUntilHeight: {name: valid_until_height, in: query, description: "Once it has passed, an ID that is in no block gives an error.", schema: {$ref: "#/components/schemas/Height"}}
    FirstValidHeight: {name: first_valid_height, in: query, description: Only for a transaction with an account sequence., schema: {$ref: "#/components/schemas/Height"}}
  responses:
    Error:
      description: 400 is an invalid request or transaction, 409 a payment ID that a pooled transaction reserves, 410 pruned history, 429 an exceeded quota, and 503 a reason to ask another gateway.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Amount: {type: string, pattern: "^[0-9]+$"}
    Bytes: {type: string, format: byte}
    Hash: {type: string, pattern: "^[0-9a-fA-F]{64}$"}
    PaymentID: {type: string, pattern: "^[0-9a-fA-F]{32}$"}
    Height: {type: integer, format: int64, minimum: 0}
    Time: {type: string, format: date-time}
    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: string, example: insufficient_funds}
        message: {type: string}
        field: {type: string}
    Ranges:
      type: array
      items:
        type: object
        required: [first_height, last_height]
        properties:
          first_height: {$ref: "#/components/schemas/Height"}
          last_height: {$ref: "#/components/schemas/Height"}
    Ledgers:
      type: object
      required: [network_id, ledgers]
      properties:
        network_id: {$ref: "#/components/schemas/Hash"}
        ledgers:
          type: array
          items:
            type: object
            required: [ledger_id, current, height, indexed_ranges, fee_multiple]
            properties:
              ledger_id: {type: string}
              current: {type: boolean, description: Whether the gateway has the ledger's latest block.}
              height: {$ref: "#/components/schemas/Height"}
              indexed_ranges: {$ref: "#/components/schemas/Ranges"}
              fee_multiple:
                type: integer
                description: The estimate of how many times its lowest fee a transaction needs for the next block. It is not proven, so cap it.
              denoms: {type: array, description: Absent while the ledger is unreachable., items: {$ref: "#/components/schemas/Denom"}}
    Denom:
      type: object
      required: [name, minimum_fee, symbol, decimals, paused, flow_limit]
      properties:
        name: {type: string}
        minimum_fee: {$ref: "#/components/schemas/Amount"}
        symbol: {type: string, description: "A voucher has the symbol and decimals of its native denom, and none while that ledger is unreachable."}
        decimals: {type: integer}
        paused: {type: boolean}
        flow_limit:
          type: object
          description: Zero is no limit.
          properties:
            window_seconds: {type: integer}
            max_outflow: {$ref: "#/components/schemas/Amount"}
            max_inflow: {$ref: "#/components/schemas/Amount"}
        remaining_outflow: {$ref: "#/components/schemas/Amount"}
        remaining_inflow: {$ref: "#/components/schemas/Amount"}
    Block:
      type: object
      required: [height, hash, time, proposer, light_client_height, light_client_frozen, supplies, header]
      properties:
        height: {$ref: "#/components/schemas/Height"}
        hash: {$ref: "#/components/schemas/Hash"}
        time: {$ref: "#/components/schemas/Time"}
        protocol_version: {type: integer, description: "Absent while the ledger is unreachable, or if its state no longer shows the version of an old block."}
        proposer: {type: string}
        light_client_height: {$ref: "#/components/schemas/Height"}
        light_client_frozen: {type: boolean}
        supplies:
          type: array
          items:
            type: object
            required: [denom, total, escrowed, held_fees]
            properties:
              denom: {type: string}
              total: {$ref: "#/components/schemas/Amount"}
              escrowed: {$ref: "#/components/schemas/Amount"}
              held_fees: {$ref: "#/components/schemas/Amount"}
        header: {$ref: "#/components/schemas/Bytes"}
    Balances:
      type: object
      required: [height, balances, header, proof]
      properties:
        height: {$ref: "#/components/schemas/Height"}
        balances:
          type: array
          items:
            type: object
            required: [denom, amount]
            properties:
              denom: {type: string}
              amount: {$ref: "#/components/schemas/Amount"}
        header: {$ref: "#/components/schemas/Bytes"}
        proof: {$ref: "#/components/schemas/Bytes"}
    Statement:
      type: object
      required: [first_height, last_height, rows, omits_version1_fees]
      properties:
        first_height: {$ref: "#/components/schemas/Height"}
        last_height: {$ref: "#/components/schemas/Height"}
        rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        next_cursor: {type: string, description: Absent on the last page.}
        omits_version1_fees: {type: boolean, description: "The range starts in version 1 blocks, which do not record most fees."}
        opening_balances: {$ref: "#/components/schemas/RangeBalances"}
        closing_balances: {$ref: "#/components/schemas/RangeBalances"}
    RangeBalances:
      description: The nonzero balances. Present with `include_balances`, unless `omits_version1_fees` is set.
      type: array
      items:
        type: object
        required: [denom, amount]
        properties:
          denom: {type: string}
          amount: {type: string, pattern: "^[0-9]+$"}
    Row:
      type: object
      required: [height, time, kind, denom, change]
      properties:
        height: {$ref: "#/components/schemas/Height"}
        time: {$ref: "#/components/schemas/Time"}
        kind:
          type: string
          enum: [deposit, withdrawal, fee, refund, delivery_fee_income, settlement_fee_income, validator_fee_income,
            channel_deposit, channel_deposit_return, listed_supply]
        denom: {type: string}
        change: {type: string, pattern: "^-?[0-9]+$"}
        transaction_id: {$ref: "#/components/schemas/Hash"}
        transaction_ledger_id: {type: string}
        counterparty: {type: string}
        memo: {type: string}
        deposit_id:
          type: string
          description: The permanent key of a row of kind `deposit`. It equals the deposit's `id` in the SDKs and the command line.
        proof: {$ref: "#/components/schemas/Bytes"}
    Milestone:
      type: object
      required: [height, time]
      properties:
        height: {$ref: "#/components/schemas/Height"}
        time: {$ref: "#/components/schemas/Time"}
    Transaction:
      type: object
      description: Only the state `unused` has no `id`.
      required: [state]
      properties:
        id: {$ref: "#/components/schemas/Hash"}
        ledger_id: {type: string}
        state: {type: string, enum: [unknown, pending, not_included, executed, saved, undetermined, credited, acknowledged, refunded,
          cancelled, conflict, unused]}
        rejection: {$ref: "#/components/schemas/Error"}
        searched_ranges: {type: object, description: Keyed by ledger ID., additionalProperties: {$ref: "#/components/schemas/Ranges"}}
        operation: {type: string, enum: [transfer, send, open_channel, close_channel, governance, cancel_payment]}
        payment:
          type: object
          required: [sender, receiver, denom, amount, memo]
          properties:
            sender: {type: string}
            receiver: {type: string}
            denom: {type: string, description: Its name on the sender's ledger.}
            amount: {$ref: "#/components/schemas/Amount"}
            fee: {$ref: "#/components/schemas/Amount"}
            memo: {type: string}
            timeout_height: {type: string, pattern: "^[0-9]+$"}
            sequence: {type: integer, format: int64}
        channel_id: {type: integer, format: int64}
        included: {$ref: "#/components/schemas/Milestone"}
        credited: {$ref: "#/components/schemas/Milestone"}
        settled: {$ref: "#/components/schemas/Milestone"}
        declined:
          type: object
          description: For `saved` or `refunded`, the destination's block that declined the transfer. `proof` covers it.
          required: [cause, height]
          properties:
            cause: {type: string, enum: [paused, unlisted, over_limit, out_of_order, unknown]}
            height: {$ref: "#/components/schemas/Height"}
            refund_time:
              type: string
              format: date-time
              description: When the transfer's own timeout is expected. On an ordered channel, an earlier transfer's can refund it sooner.
        proof: {$ref: "#/components/schemas/Bytes"}
        payment_id: {$ref: "#/components/schemas/PaymentID"}
        payment_proof:
          type: string
          format: byte
          description: The entry proof, under the first header of `proof`, that this transaction used `payment_id`.
        winner:
          description: For `conflict`, the different payment that used `payment_id`.
          allOf: [{$ref: "#/components/schemas/Transaction"}]
        lookups:
          type: array
          description: For `unused`, payment attestations of more than a third of the set that follows `header`, at its height or later.
          items:
            type: object
            required: [height, public_key, signature]
            properties:
              height: {$ref: "#/components/schemas/Height"}
              public_key: {$ref: "#/components/schemas/Hash"}
              signature: {$ref: "#/components/schemas/Bytes"}
        statements:
          type: array
          description: For `not_included`, attestations of more than a third of the set that follows `header`.
          items:
            type: object
            required: [first_height, last_height, protocol_version, public_key, signature]
            properties:
              first_height: {$ref: "#/components/schemas/Height"}
              last_height: {$ref: "#/components/schemas/Height"}
              protocol_version: {type: integer}
              public_key: {$ref: "#/components/schemas/Hash"}
              signature: {$ref: "#/components/schemas/Bytes"}
        header: {$ref: "#/components/schemas/Bytes"}
