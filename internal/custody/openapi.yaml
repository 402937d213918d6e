openapi: 3.0.3
info:
  title: proofrelay custody
  version: "1"
  description: >-
    An exchange's withdrawals, deposits and statements. The service verifies every ledger result that it reports.
    Amounts are strings of base units. docs/custody.md is the guide.
security:
  - token: []
paths:
  /v1/withdrawals/{id}:
    parameters:
      - $ref: "#/components/parameters/WithdrawalID"
      - $ref: "#/components/parameters/Wait"
    put:
      operationId: putWithdrawal
      summary: Pay once. A repetition returns the current state.
      description: >-
        409 means that the ID is known with other content. 422 means that a limit refuses this request.
        After 503 or a lost response, repeat the request.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/WithdrawalRequest" }
      responses:
        "200": { $ref: "#/components/responses/Withdrawal" }
        "202": { $ref: "#/components/responses/Withdrawal" }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: getWithdrawal
      summary: Read the state, from the database or else from the ledgers.
      description: 404 does not mean that the withdrawal is unpaid.
      responses:
        "200": { $ref: "#/components/responses/Withdrawal" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: cancelWithdrawal
      summary: Cancel the ID, whether or not it is known.
      description: 200 means that it is cancelled, 202 that this is not decided yet, and 409 that the cancellation came too late.
      responses:
        "200": { $ref: "#/components/responses/Withdrawal" }
        "202": { $ref: "#/components/responses/Withdrawal" }
        default: { $ref: "#/components/responses/Error" }
  /v1/withdrawals/{id}/proof:
    get:
      operationId: getWithdrawalProof
      summary: Get a proof of the withdrawal's state.
      parameters:
        - $ref: "#/components/parameters/WithdrawalID"
      responses:
        "200": { $ref: "#/components/responses/Proof" }
        default: { $ref: "#/components/responses/Error" }
  /v1/withdrawals:
    get:
      operationId: listOpenWithdrawals
      summary: List the oldest withdrawals that have no final state.
      parameters:
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: The withdrawals, oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [withdrawals]
                properties:
                  withdrawals: { type: array, items: { $ref: "#/components/schemas/Withdrawal" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/addresses:
    post:
      operationId: registerAddress
      summary: Derive or register a deposit address. A repetition returns the same address.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Registration" }
      responses:
        "200":
          description: The registration, with all fields.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Registration" }
        default: { $ref: "#/components/responses/Error" }
  /v1/addresses/bulk:
    post:
      operationId: registerAddresses
      summary: Register up to 10,000 addresses in one transaction.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Registrations" }
      responses:
        "200":
          description: The registrations in the order of the request, with all fields.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Registrations" }
        default: { $ref: "#/components/responses/Error" }
  /v1/deposits/status:
    get:
      operationId: getDepositStatus
      summary: Show how far the ledgers have been scanned for deposits.
      responses:
        "200":
          description: The progress on each ledger.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/DepositStatus" }
        default: { $ref: "#/components/responses/Error" }
  /v1/events:
    get:
      operationId: listEvents
      summary: Read the events after a cursor. Each arrives at least once.
      description: A configured webhook gets each Event as the body of a POST, signed by the Standard Webhooks specification.
      parameters:
        - { name: cursor, in: query, description: That of an earlier page. Omit it to read from the start., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 1000 } }
        - { name: wait, in: query, description: Seconds to wait for an event., schema: { type: integer, minimum: 0, maximum: 30, default: 0 } }
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/EventPage" }
        default: { $ref: "#/components/responses/Error" }
  /v1/balances:
    get:
      operationId: getHotBalances
      summary: Get the hot wallet's balances on both ledgers.
      responses:
        "200":
          description: One account per ledger.
          content:
            application/json:
              schema:
                type: object
                required: [accounts]
                properties:
                  accounts: { type: array, items: { $ref: "#/components/schemas/Account" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/accounts/{address}/balances:
    get:
      operationId: getBalances
      summary: Get the balances of any address.
      parameters:
        - $ref: "#/components/parameters/Address"
        - { name: proof, in: query, description: Adds a proof for `proofrelay verify`., schema: { type: boolean, default: false } }
      responses:
        "200":
          description: The account.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Account" }
        default: { $ref: "#/components/responses/Error" }
  /v1/accounts/{address}/statement:
    get:
      operationId: getStatement
      summary: List every balance change of any address, between its opening and closing balances.
      description: The response is streamed. If it fails midway, the connection is aborted, so the JSON is incomplete.
      parameters:
        - $ref: "#/components/parameters/Address"
        - { name: date, in: query, description: A UTC day. Today ends at the latest block., schema: { type: string, format: date } }
        - { name: first_height, in: query, description: The default is the first block., schema: { type: integer, minimum: 1 } }
        - { name: last_height, in: query, description: The default is the latest block., schema: { type: integer, minimum: 1 } }
      responses:
        "200":
          description: The statement.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Statement" }
        default: { $ref: "#/components/responses/Error" }
  /v1/transactions/{id}/proof:
    get:
      operationId: getTransactionProof
      summary: Get a proof of the state of any transaction, such as that of a deposit.
      parameters:
        - { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/Hash" } }
      responses:
        "200": { $ref: "#/components/responses/Proof" }
        default: { $ref: "#/components/responses/Error" }
  /v1/status:
    get:
      operationId: getStatus
      summary: Show the hot wallet's addresses, and whether this replica accepts new withdrawals.
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema:
                type: object
                required: [version, network_id, hot_wallet, ready]
                properties:
                  version: { type: string }
                  network_id: { $ref: "#/components/schemas/Hash" }
                  hot_wallet: { type: object, description: The address by ledger., additionalProperties: { type: string } }
                  ready: { type: boolean }
                  waiting_reason: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/openapi.json:
    get:
      operationId: getOpenAPIDocument
      summary: Get this document.
      responses:
        "200":
          description: The document.
          content:
            application/json:
              schema: { type: object }
        default: { $ref: "#/components/responses/Error" }
components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  parameters:
    WithdrawalID:
      name: id
      in: path
      required: true
      description: The caller's ID, of up to 256 bytes. Letter case, and the leading zeros of a number, do not tell IDs apart.
      schema: { type: string, minLength: 1, maxLength: 256 }
    Wait:
      name: wait
      in: query
      description: Seconds to wait for the outcome.
      schema: { type: integer, minimum: 0, maximum: 30, default: 0 }
    Address:
      { name: address, in: path, required: true, schema: { type: string } }
  responses:
    Withdrawal:
      description: The withdrawal.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Withdrawal" }
    Proof:
      description: The contents of a file for `proofrelay verify`.
      content:
        application/json:
          schema:
            type: object
            required: [ledger, proof]
            properties:
              ledger: { type: string }
              proof: { type: string, format: byte }
    Error:
      description: A request with a status from 400 to 499 has changed nothing. One with 503 may have, and can be repeated.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error:
                type: object
                required: [code, message]
                properties:
                  code:
                    type: string
                    enum:
                      [invalid_request, unknown_route, unauthenticated, not_found, conflict, too_late, no_proof, history_pruned, too_large,
                       limit_exceeded, daily_limit_exceeded, receiver_not_allowed, denom_not_allowed, ledger_not_allowed, unknown_denom,
                       internal, unavailable]
                  message: { type: string }
  schemas:
    Amount: { type: string, pattern: "^[0-9]+$", description: A number of base units. }
    Amounts: { type: object, description: The nonzero amounts by denom., additionalProperties: { $ref: "#/components/schemas/Amount" } }
    Hash: { type: string, pattern: "^[0-9a-fA-F]{64}$" }
    WithdrawalRequest:
      type: object
      required: [receiver, denom, amount]
      additionalProperties: false
      properties:
        ledger: { type: string, description: The ledger that pays. It is optional if only one is configured. }
        receiver: { type: string, description: An address of either ledger. }
        denom: { type: string, description: The token's name on the ledger that pays. }
        amount: { $ref: "#/components/schemas/Amount" }
        memo: { type: string, maxLength: 256, description: Public text. The default is none. }
    Withdrawal:
      type: object
      description: It lacks receiver, denom and amount if only a cancellation of the ID is known.
      required: [id, ledger, memo, state, final, cancel_requested]
      properties:
        id: { type: string }
        ledger: { type: string }
        receiver: { type: string }
        denom: { type: string }
        amount: { $ref: "#/components/schemas/Amount" }
        memo: { type: string }
        state: { type: string, enum: [pending, saved, paid, refunded, cancelled, conflict, failed] }
        final: { type: boolean }
        cancel_requested: { type: boolean }
        transaction_id: { $ref: "#/components/schemas/Hash" }
        saved_height: { type: integer, description: The block of the paying ledger that has the transaction. }
        fee: { $ref: "#/components/schemas/Amount" }
        waiting_reason: { type: string }
    Registration:
      type: object
      properties:
        ledger: { type: string, description: It is optional beside address. }
        address: { type: string, description: "If it is omitted, the address derives from the seed and customer_id." }
        customer_id: { type: string, maxLength: 256 }
        start_height: { type: integer, description: "The first block whose deposits are reported. 0 keeps the stored height, or selects the next block, or block 1 for a derived address that has had a deposit." }
    Registrations:
      type: object
      required: [addresses]
      properties:
        addresses: { type: array, maxItems: 10000, items: { $ref: "#/components/schemas/Registration" } }
    DepositStatus:
      type: object
      required: [customer_address_count, ledgers]
      properties:
        customer_address_count: { type: integer }
        ledgers:
          type: object
          additionalProperties:
            type: object
            required: [latest_height, complete_height, pending_ranges]
            properties:
              latest_height: { type: integer }
              latest_time: { type: string, format: date-time }
              complete_height: { type: integer, description: Every deposit up to this block has its event. }
              pending_ranges:
                type: array
                items:
                  type: object
                  required: [first_height, last_height]
                  properties:
                    first_height: { type: integer }
                    last_height: { type: integer }
    EventPage:
      type: object
      required: [events, cursor, is_rewound]
      properties:
        events: { type: array, items: { $ref: "#/components/schemas/Event" } }
        cursor: { type: string }
        is_rewound: { type: boolean, description: The database has lost events that the request's cursor had passed. }
    Event:
      type: object
      required: [id, type, timestamp, data]
      properties:
        id: { type: string, description: It is the same after any restore. }
        type: { type: string, description: "deposit, sweep or income (a Deposit), withdrawal, imported_balance or skipped_withdrawal. Ignore any other." }
        timestamp: { type: string, format: date-time }
        data:
          anyOf:
            - $ref: "#/components/schemas/Withdrawal"
            - $ref: "#/components/schemas/Deposit"
            - $ref: "#/components/schemas/ImportedBalance"
            - $ref: "#/components/schemas/SkippedWithdrawal"
    ImportedBalance:
      type: object
      description: The sum of the deposits with one denom and memo that the example exchange of an earlier release had credited.
      required: [ledger, address, denom, amount, memo]
      properties:
        ledger: { type: string }
        address: { type: string }
        denom: { type: string }
        amount: { $ref: "#/components/schemas/Amount" }
        memo: { type: string }
    SkippedWithdrawal:
      type: object
      description: A withdrawal of that exchange whose ID the service cannot store. The service does not pay it.
      required: [id, receiver, denom, amount, reason]
      properties:
        id: { type: string }
        receiver: { type: string }
        denom: { type: string }
        amount: { $ref: "#/components/schemas/Amount" }
        memo: { type: string }
        outcome: { type: string, description: It is absent if the withdrawal was open. }
        transaction_id: { $ref: "#/components/schemas/Hash" }
        reason: { type: string }
    Deposit:
      type: object
      required: [ledger, height, time, address, denom, amount]
      properties:
        ledger: { type: string }
        height: { type: integer }
        time: { type: string, format: date-time }
        address: { type: string }
        customer_id: { type: string }
        sender: { type: string, description: Only income has none. }
        denom: { type: string }
        amount: { $ref: "#/components/schemas/Amount" }
        memo: { type: string }
        fee: { $ref: "#/components/schemas/Amount" }
        transaction_id: { $ref: "#/components/schemas/Hash" }
    Account:
      type: object
      required: [ledger, address, height, balances]
      properties:
        ledger: { type: string }
        address: { type: string }
        height: { type: integer }
        balances: { $ref: "#/components/schemas/Amounts" }
        proof: { type: string, format: byte }
    Statement:
      type: object
      required: [ledger, address, first_height, last_height, completeness, opening, closing, rows, has_unproven_batch]
      properties:
        ledger: { type: string }
        address: { type: string }
        first_height: { type: integer }
        last_height: { type: integer }
        completeness: { type: string, enum: [proven], description: The evidence that no row is missing. }
        opening: &statementBalances
          type: object
          nullable: true
          description: The nonzero amounts by denom. It is null if the range has blocks of protocol version 1.
          additionalProperties: { $ref: "#/components/schemas/Amount" }
        closing: *statementBalances
        has_unproven_batch: { type: boolean, description: "A quorum, and no proof, confirmed the refunds of a pruned block's transfers." }
        rows:
          type: array
          items:
            type: object
            required: [height, time, kind, denom, change, memo]
            properties:
              height: { type: integer }
              time: { type: string, format: date-time }
              kind: { type: string, description: "deposit, withdrawal, fee, refund, or a kind of fee income." }
              denom: { type: string }
              change: { type: string, pattern: "^-?[0-9]+$" }
              transaction_id: { $ref: "#/components/schemas/Hash" }
              counterparty: { type: string }
              memo: { type: string }
              deposit_id: { type: string }
