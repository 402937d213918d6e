# The journal

Each file in this directory records one design decision or study: the problem, the options that were tried with their
measurements, and what failed. A file describes the code at the time of its writing, so a later entry may replace its
design. [The architecture](../docs/architecture.md) describes the current one.

[bugs/](bugs) has one file for each bug, named after its symptom, with its cause, its fix and its test. It also has the
reports that turned out not to be bugs, and the [leads without a reproduction](bugs/open-leads.md).

## Protocol

- [packet-protocol](packet-protocol.md): The edge cases of the packet protocol that could lose funds or halt a ledger, and their property test.
- [version-2-streams](version-2-streams.md): Why channels share streams of batches, and how running networks migrated to them.
- [protocol-version-3](protocol-version-3.md): The faults in light client recovery that led to protocol version 3.
- [protocol-version-4](protocol-version-4.md): Why the ledger itself executes at most one transaction for each sender and payment ID.
- [block-accumulator-and-provable-events](block-accumulator-and-provable-events.md): How a recent header proves old blocks, settlements and the light client's state.
- [bounded-blocks](bounded-blocks.md): The limits of a block, and execution during the slot.
- [request-order](request-order.md): Why the transactions of one request have no guaranteed order.
- [current-validator-set](current-validator-set.md): One rule that decides which validator set is current.
- [set-change-checkpoints](set-change-checkpoints.md): How a new client skips the earlier changes of the validator set.

## Ledger state and execution

- [block-execution](block-execution.md): How a block of 1.2 million transfers is executed in time.
- [balance-trie](balance-trie.md): Why balances are in a persistent trie of encoded buckets.
- [balance-trie-path-compression](balance-trie-path-compression.md): How the trie bounds the memory of addresses that an attacker chooses.
- [protocol-tree](protocol-tree.md): Why commitments and receipts are in a crit-bit tree instead of IAVL.
- [replay-set](replay-set.md): How executed transaction IDs are remembered until they expire.
- [chosen-keys](chosen-keys.md): Each data structure under the worst keys that a customer can choose.
- [channel-state](channel-state.md): The cost of a transfer that has a channel of its own.
- [closed-channels](closed-channels.md): The cost of 100,000 closed channels to blocks and relayers.

## Consensus

- [consensus-embedding](consensus-embedding.md): Why CometBFT is assembled from its components instead of run as a node.
- [consensus-stalls](consensus-stalls.md): Two permanent stalls inside CometBFT.
- [block-dissemination](block-dissemination.md): Why blocks name their bodies by digest.
- [peer-mesh-and-bodies](peer-mesh-and-bodies.md): Why validators fetch bodies over a mesh that is separate from consensus.
- [proposal-preview](proposal-preview.md): How all validators execute a proposal at the same time.
- [failed-proposers](failed-proposers.md): How long a killed, paused or partitioned proposer delays a block.
- [byzantine-proposers](byzantine-proposers.md): What one Byzantine proposer can do within the validity rules.
- [proposal-budget](proposal-budget.md): How voters bound the time that a proposer costs after its slot.
- [vote-timestamps](vote-timestamps.md): Which clock stamps a vote.
- [synced-writes](synced-writes.md): How many synced writes a height needs in series.
- [returning-validators](returning-validators.md): When a validator with an old or empty disk may sign again.
- [validator-init](validator-init.md): Why an operator must declare that a validator's key is new.
- [ledger-restarts](ledger-restarts.md): How fast transfers resume after all validators of a ledger restart.

## Admission and overload at validators

- [mempool-admission](mempool-admission.md): How the pool reserves funds, and what it does when it is full.
- [bundle-exchange](bundle-exchange.md): How a validator gets a bundle that it has missed.
- [fee-order](fee-order.md): How a higher fee goes first, and how a replacement overtakes its original.
- [replacement-copies](replacement-copies.md): How a cancel gets in front of its payment without reordering bundles.
- [pool-resources](pool-resources.md): Why each block resource has its own rate, and what failed transactions may displace.
- [payment-race-capacity](payment-race-capacity.md): Why the losers of a race for a payment ID take no capacity from other senders.
- [load-shedding](load-shedding.md): Which senders an overloaded ledger refuses, and who pays for failed transactions.
- [overload-collapse](overload-collapse.md): Why an overloaded ledger stalled.
- [overload-control](overload-control.md): The earlier overload control, which was based on CPU utilization.
- [bandwidth-limits](bandwidth-limits.md): How the rate was limited by measured bandwidth before any block is late.
- [one-overload-signal](one-overload-signal.md): How one signal replaced the ten rates of the earlier overload control.
- [halt-read-as-overload](halt-read-as-overload.md): Why a halt of the destination lowered the rate of the source.
- [catch-up-budget](catch-up-budget.md): How new transfers stay on time while a backlog drains.
- [api-limits](api-limits.md): How the API bounds clients when honest and hostile ones share an address.
- [every-request-is-charged](every-request-is-charged.md): Where each route and socket message is charged, and the test that lists them all.
- [heavy-reads](heavy-reads.md): How reads of large blocks are queued and charged.
- [one-caller-review](one-caller-review.md): What one address can hold, reset or delay on each public route.

## Storage and history

- [storage-layout](storage-layout.md): How a validator stores bodies, blocks and indexes.
- [durable-files](durable-files.md): A review of every durable file against power loss.
- [payment-log-on-disk](payment-log-on-disk.md): How used payment IDs are stored and looked up.
- [large-state-start](large-state-start.md): How a validator restarts and restores 100 million accounts.
- [checkpoints-coincide](checkpoints-coincide.md): Why validators must not all write their checkpoints in one slot.
- [history-gaps](history-gaps.md): How a history with gaps is served, and how damaged files are repaired.
- [health-and-repair](health-and-repair.md): How readiness follows from evidence, and what happens when stores disagree.
- [disk-reserve](disk-reserve.md): Why validators keep all history, and stop payments before their disks are full.
- [archive-format](archive-format.md): Why history is an archive of static files.

## Relayers

- [relay-races](relay-races.md): How a race between relayers for one batch is decided.
- [relay-round-trips](relay-round-trips.md): How a relayer delivers a block's batches in two round trips.
- [relay-streams](relay-streams.md): How relayers handle shared streams, and relay through gateways.
- [relay-throttling](relay-throttling.md): How a validator bounds the CPU time that 500 relayers cost it.
- [relayer-backlog](relayer-backlog.md): How a relayer settles millions of packets in bounded memory.
- [relayer-faulty-validators](relayer-faulty-validators.md): How a relayer survives validators that lie or stall.

## Gateways and the explorer

- [gateway-index](gateway-index.md): How a gateway finds a transaction and lists the balance changes of an address.
- [gateway-is-an-archive](gateway-is-an-archive.md): Why a gateway stores an archive and derives its index from that.
- [gateway-follows-from-memory](gateway-follows-from-memory.md): How a gateway pushes results before it has written their block.
- [gateway-submissions](gateway-submissions.md): How a gateway forwards transactions past faulty validators and abusive clients.
- [late-gateways](late-gateways.md): When a gateway is ready, and what delayed the wallets of a failed one.
- [wallet-socket](wallet-socket.md): Why a wallet uses one WebSocket.
- [wallet-event-loop](wallet-event-loop.md): Why idle wallet sockets wait in an event loop.
- [single-connection](single-connection.md): How a wallet gets other operators' confirmations through one connection.
- [push-at-once](push-at-once.md): When the results of a block are pushed without pacing.
- [gateway-overload](gateway-overload.md): What a gateway does when its CPU or memory is saturated.
- [path-congestion](path-congestion.md): What a gateway does when its network is saturated.
- [shed-heavy-addresses](shed-heavy-addresses.md): Which addresses a saturated gateway refuses.
- [explorer](explorer.md): The explorer's index and charts.
- [uncredited-transfers](uncredited-transfers.md): How the receiver finds a transfer that is waiting or refunded.

## Wallets and SDKs

- [sdk-trust-and-failover](sdk-trust-and-failover.md): Which answers the SDK believes, and how it changes endpoints.
- [sdk-retired-keys](sdk-retired-keys.md): How the SDK treats retired validator keys and unknown outcomes.
- [suspension-expires-confirmations](suspension-expires-confirmations.md): Why the age of a confirmation includes the time that a host was suspended.
- [wallet-wait-on-evidence](wallet-wait-on-evidence.md): Why a wallet's wait acts only on evidence.
- [wallet-retry-rule](wallet-retry-rule.md): The retry rule that the wait on evidence replaced.
- [explaining-a-long-halt](explaining-a-long-halt.md): How a gateway explains a wait, also during a long halt.
- [slow-wallets-blame-gateways](slow-wallets-blame-gateways.md): Why overloaded wallets took their own delay for a silent gateway.
- [clients-read-archives](clients-read-archives.md): How clients read old blocks from archives.
- [verified-statements](verified-statements.md): How a statement is verified against blocks.
- [balance-snapshots](balance-snapshots.md): How the statement of a past month avoids reading later blocks.
- [deposit-ids](deposit-ids.md): Why a deposit has an ID that does not depend on its cursor.
- [typescript-package](typescript-package.md): How the TypeScript client is packaged for Node.js and browsers.
- [typescript-wallet-path](typescript-wallet-path.md): How the TypeScript client shares the wait rule of the Go SDK.
- [typescript-history](typescript-history.md): How the TypeScript client reads and verifies old blocks.
- [example-wallet](example-wallet.md): How a web page pays once although it can be closed or opened twice.

## Payments, payouts and custody

- [payments-by-id-in-clients](payments-by-id-in-clients.md): What each interface tells the loser of a race for a payment ID.
- [typescript-payments-by-id](typescript-payments-by-id.md): Payments by ID in the TypeScript client.
- [payout-on-payment-ids](payout-on-payment-ids.md): How payment IDs replaced the payout's search for earlier payments.
- [one-text-one-payment](one-text-one-payment.md): How all programs agree on the payment of an ID that has two spellings on two ledgers.
- [payout-default-ledger](payout-default-ledger.md): Which ledger a payout run without `--ledger` pays from.
- [payout](payout.md): The first payout design, with one journal for each file.
- [payout-history](payout-history.md): An earlier design: how a payout found its payments without its journal.
- [payout-store](payout-store.md): An earlier design: one store for each sender.
- [payout-announcements](payout-announcements.md): An earlier design: how edited rows were recognized without the store.
- [custody-deposits](custody-deposits.md): How the custody service credits deposits, emits events and sweeps addresses.
- [custody-withdrawals](custody-withdrawals.md): How several replicas of the custody service pay withdrawals within limits.
- [custody-two-primaries](custody-two-primaries.md): What the custody service does on two writable databases.
- [external-signers](external-signers.md): How a host pays without holding the key.
- [mnemonic-backup](mnemonic-backup.md): How a key is backed up as words.

## Command line and operation

- [cli-packages](cli-packages.md): Why the command line has one package for each command group.
- [input-readers](input-readers.md): Why each kind of input has one reader.
- [evident-mistakes-and-display-units](evident-mistakes-and-display-units.md): Which payments are refused as evident mistakes, and how amounts are displayed.
- [endpoint-credentials](endpoint-credentials.md): How a password in an endpoint's URL stays out of logs and errors.
- [devnet-processes](devnet-processes.md): How a devnet tracks its processes without a supervisor.
- [demo-build](demo-build.md): How the demo's build time was reduced.

## Performance studies

- [baseline](baseline.md): The figures of the first commit that passed the benchmark scenarios.
- [release-comparison](release-comparison.md): Protocol version 2 against earlier commits.
- [cost-of-bug-fixes](cost-of-bug-fixes.md): What a series of bug fixes cost at the peak load.
- [large-blocks](large-blocks.md): The bottlenecks at 100,000 transfers per second.
- [capacity](capacity.md): The bottlenecks on the way to 300,000 transfers per second.
- [signature-verification](signature-verification.md): The options for verifying Ed25519 signatures faster.
- [validator-cpu](validator-cpu.md): A source validator's CPU time besides signatures.
- [idle-cpu](idle-cpu.md): The CPU time of an idle validator.
- [withheld-cpu](withheld-cpu.md): Latency while a host withholds CPU time from validators.
- [sdk-wallet-cost](sdk-wallet-cost.md): The requests and bytes of one wallet.
- [wallet-submission-cost](wallet-submission-cost.md): What the transaction of a single wallet costs the validators.
- [gateway-wallet-cost](gateway-wallet-cost.md): A gateway's CPU time for each wallet, at 3,000 wallets per second.
- [gateway-cost-per-wallet](gateway-cost-per-wallet.md): A gateway's CPU time for each wallet, on the way to 10,000 wallets per second.
- [where-the-time-goes-version-4](where-the-time-goes-version-4.md): A breakdown of the time at 3,000 wallets per second.
- [where-the-time-goes-10k](where-the-time-goes-10k.md): A breakdown of the time at 10,000 wallets per second.
- [gateway-scale-out](gateway-scale-out.md): Wallets against gateways on separate machines.
- [gateways-on-separate-machines](gateways-on-separate-machines.md): Whether capacity grows linearly with the number of gateway machines.
- [measurements-0.3.0](measurements-0.3.0.md): The figures of release 0.3.0 on one machine and on many.
- [final-measurements-of-release-0.4.0](final-measurements-of-release-0.4.0.md): The last comparisons with release 0.3.0.
- [cost-of-the-fixes-of-release-0.5.0](cost-of-the-fixes-of-release-0.5.0.md): Release 0.5.0 against 0.4.0, in alternating runs.
- [three-sites](three-sites.md): Wallets in three distant sites.

## The benchmark harness

- [load-generator](load-generator.md): How the harness offers load and follows each transfer to its outcome.
- [wallet-harness](wallet-harness.md): How the harness measures independent wallets.
- [harness-cpu](harness-cpu.md): The harness's own CPU time.
- [harness-fee-checks](harness-fee-checks.md): How the harness checks balances with different fees and validator sets.
- [huge-pages-for-wallets](huge-pages-for-wallets.md): Why the processes of simulated wallets use huge pages.
- [results-first-in-the-harness](results-first-in-the-harness.md): Why simulated wallets handle results before new transfers.
- [slow-disk-fault](slow-disk-fault.md): How the harness slows a disk without a switch in the product.

## Tests and checks

- [simulation](simulation.md): How a whole network runs on virtual time.
- [simulating-payers](simulating-payers.md): Payers, pruning and lying endpoints in the simulation.
- [long-outage](long-outage.md): The simulation of an outage of five hours.
- [promise-checker](promise-checker.md): Why the promise checker shares no code with the product.
- [machine-faults](machine-faults.md): Power loss and other faults on separate machines.
- [upgrade-test-data](upgrade-test-data.md): How the upgrade is tested on data of release 0.1.0.
- [wallet-path-independent-test](wallet-path-independent-test.md): The findings of an independent tester (a model) in the wallet path.
- [customer-independent-test](customer-independent-test.md): The findings of an independent tester (a model) in the customer features.
- [custody-independent-test](custody-independent-test.md): The findings of an independent tester (a model) in the custody service.
- [manual-independent-test](manual-independent-test.md): The findings of an independent tester (a model) in the guides and in the default ledger of payouts.
- [recorded-check-of-release-0.4.0](recorded-check-of-release-0.4.0.md): The check of recorded requests against the promises, for release 0.4.0.
- [final-recorded-check-of-release-0.4.0](final-recorded-check-of-release-0.4.0.md): That check after the last fixes, with Byzantine proposers and wrong clocks.
- [reclassified-known-issues](reclassified-known-issues.md): Which known issues left the list without a fix, and why.
- Verdicts on the faults that no list of known issues had: [payment IDs](unlisted-payment-id-bugs.md), [the custody service](unlisted-custody-bugs.md), [history](unlisted-history-bugs.md), [servers](unlisted-server-bugs.md) and [trust](unlisted-trust-bugs.md).
- [release-check-0.4.0](release-check-0.4.0.md): The regression cases, upgrades, old programs and installation, checked for release 0.4.0.
