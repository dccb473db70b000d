# Journal

Each file records one design decision: the problem, the options that were tried with their numbers, what failed, and why one was chosen.
A file describes the code as it was when it was written. [The manual](../README.md#documentation) describes it as it is.
[`bugs/`](bugs) has a note for each bug that was found, with its cause and its fix. [What is open](open.md) lists the work that is left.

## Routing and prices

- [One market](one-market.md)
- [Closes and the net position](closes-and-the-net-position.md)
- [The baseline](baseline.md)
- [Time past the horizon](horizon.md)
- [Resting orders keep their price and their place](keeping-place.md)
- [Quotes that live all day](long-lived-quotes.md)
- [The desk's own orders in the book](own-orders.md)
- [One plan, in steps](plan-in-steps.md)
- [Firm claims](firm-claims.md)
- [Size that may be there is in doubt](size-in-doubt.md)
- [Waiting for refills](waiting-for-refills.md)
- [A shorter peak](shorter-peak.md)
- [The peak, near the limit of its price rule](peak-near-its-limit.md)
- [One crumb for each order](one-crumb.md)
- [A child at a broken feed's last price](broken-feed-probe.md)
- [Reaching past a leg](free-reach.md)
- [The price against 0.4.0](price-against-0.4.0.md)
- [The price against 0.5.0](price-against-0.5.0.md)
- [Where the surplus went, and where each routing target stands](where-surplus-went.md)
- [Prices that run away](running-prices.md)
- [Paying for speed](paying-for-speed.md)
- [Holds and claims in the audit's price check](holds-in-the-audit.md)
- [One queue for each side of a contract](crowds.md)
- [Price before time](price-first.md)
- [Fewer rounds, and what they cost in price](routing-tactics.md)
- [Routing around a sick venue](sick-venues.md)
- [Size that is queued ahead of a colleague](size-ahead-of-a-colleague.md)
- [Bounding stepping aside](stepping-aside-bounds.md)
- [What a moving order may hold](what-a-move-holds.md)
- [Icebergs, slices and stops](working-orders.md)
- [The limit on daily loss](loss-limit.md), and [its redesign](loss-by-leaders.md)

## Children and venues

- [The adapter kit, and text from stock FIX engines](adapter-kit.md)
- [Telling a cancel by hand from a pull and from lost history](cancels-by-hand.md)
- [Corrections, and what an operator's word may rest on](corrections.md)
- [Children's deadlines by one backoff rule](deadlines-by-backoff.md)
- [Children that arrive after their order's expiry](late-children.md)
- [The name under which a cluster logs on](logon-name.md)
- [Mass cancels and disconnects under real message limits](mass-cancels-under-tight-limits.md)
- [One feed connection for a router](shared-feeds.md)
- [Unknown children: ask early, never guess](unknown-children.md)
- [A venue that is away when the cluster starts](venue-away-at-start.md)
- [What may leave for a venue at once](venue-backlog.md)
- [Leading from where the venues can be reached](venue-contact.md)
- [Expiries at the venue](venue-expiry.md)
- [The venue interface](venue-interface.md)
- [Orders that outlast a venue's trouble](venue-trouble.md)
- [What the venues cost a leader](venue-wire.md)
- [Venues that fill fractions](fractional-venues.md)
- [The Kalshi adapter](kalshi-adapter.md)
- [Who cancelled a child at Kalshi](kalshi-cancels.md)
- [Sharing a venue's limits among shards](shared-limits.md)

## Replication and recovery

- [The cluster's file bounds the shards](the-file-bounds-the-shards.md)
- [Unknown means lost](unknown-means-lost.md)
- [Elections](elections.md)
- [Noticing a silent leader](failure-detection.md)
- [No election on a full machine](elections-under-load.md)
- [Leaving a leader whose disk holds up commits](slow-leader-disk.md)
- [Planning ahead of the log](ledger-ahead.md)
- [Syncing the log](log-sync.md)
- [Whose clock decides](majority-clock.md)
- [Recovering from a router that a shard has left](late-leavers.md)
- [Recovering from a working majority](majority-recovery.md)
- [Telling which history a log or an archive is from](one-history.md)
- [Moving replicas while trading](placement.md)
- [A shard for each contract, and shards added while trading](shards.md)
- [Coming back from a power cut of all](power-cut.md)
- [The Raft library, and how much of it we use](raft-library.md)
- [Readiness after a start, and a pull's cancels](ready-and-pulls.md)
- [A pull that only a dead router knows of](possible-pulls.md)
- [Waiting for an operator after a long outage](long-outages.md)
- [What a throw in a leader ends](failures-of-a-leader.md)
- [Reconciling after random faults](reconciling-after-faults.md)
- [Leads about recovery, and what became of them](recovery-leads.md)
- [Recovering a replica that may have forgotten](recovery.md)
- [The venues as a second witness](second-witness.md)
- [A successor that is ready](standby.md)
- [Comparing replicas' states](state-hashes.md)
- [After a start with no witness, the desk waits for every venue](waiting-for-every-venue.md)
- [A reboot while one router is away](planned-stops.md)
- [Moving the lead to where orders are quickest](quickest-leader.md)
- [Zones](zones.md)

## Storage

- [The archive at 20,000 orders a second](archive-batches.md)
- [Holes in the archive](archive-holes.md)
- [Encoding log entries and calls](encoding.md)
- [Where finished orders go](finished-orders.md)
- [Format 7: the stored fields of 0.7.0, added before their features](format-7.md)
- [Going back to 0.3.0 forgets this release's children](going-back-to-an-earlier-release.md)
- [The ledger's table of orders](order-table.md)
- [Sizes in hundredths of a contract](sizes-in-hundredths.md)

## The desk

- [Settlements that always add up](whole-settlements.md)
- [Where a contract's life is kept](contract-life.md)
- [Forks and bounds of the desk](desk-forks.md)
- [The desk's settings do not fork](desk-does-not-fork.md)
- [Leads about the desk's controls that changed no code](desk-leads.md)
- [Edits to the desk](edits.md)
- [Reading what people write](reading-input.md)
- [Kills and revocations without shard 0](stops-without-shard-0.md)
- [What caps a child: the position, and the venue's cash](closing-and-cash.md)
- [Positions are kept in the ledger](positions-in-the-ledger.md)
- [Two million customers in a shard's positions](brokers-customers.md)
- [Customers meet at the venue](customers-meet.md)
- [Orders in dollars](orders-in-dollars.md)
- [Undoing a booking in a moving average](undoing-a-booking.md)
- [Answering a span whole and for good](whole-spans.md)

## HTTP, FIX, the command line and the console

- [Cancel all, and cancel by the trader's own id](cancel-all.md)
- [The slowest door](command-start.md)
- [Room for operators](connection-room.md)
- [What a person sees is what is sent](console-input.md)
- [The console's record of changes in doubt](changes-in-doubt.md)
- [Dating changes](dating-changes.md)
- [One way to date a FIX request](dating-fix-requests.md)
- [How the command line dates a change](dating-commands.md)
- [Exports by a cursor](exports-by-cursor.md)
- [Bounding a FIX engine's clock by round trips](fix-clock-by-round-trips.md)
- [Final answers over FIX: an epoch for each Logon](fix-epochs.md)
- [One story for each FIX report](fix-reports.md)
- [Continuing a stock FIX engine's session on any router](fix-sessions.md)
- [The HTTP API: slow readers, large uploads and long exports](http-api.md)
- [Leases](leases.md)
- [Streamed books](streamed-books.md)
- [Finding orders, and the execution report](finding-orders.md)
- [The audit trail](audit-trail.md)
- [Reads and streams from a router's own replica](own-replica-reads.md)
- [The traders' FIX port](trader-fix.md)

## Speed and overload

- [What an order costs the API threads](api-cost.md)
- [A leaner front and audit trail](lean-front.md)
- [Twice the orders on each machine: where the targets stand](orders-on-each-machine.md)
- [Batching that follows the load](batching.md)
- [One cycle, and a majority that is sent to first](cycle.md)
- [A second thread for a leader](second-thread.md)
- [A busy leader commits between its tasks](commits-between-tasks.md)
- [What an order costs, thread by thread](cost-of-an-order.md)
- [Applying each command fewer times](applying-once.md)
- [A leader adopts its own results](adopting-results.md)
- [The collector, and allocation](collector-and-allocation.md)
- [Compiling, and the class archive](compiling.md)
- [A cold start on few cores](cold-on-few-cores.md)
- [Less compiling and rehearsing](less-compiling-and-rehearsing.md)
- [What the fixes since 0.3.0 cost](cost-of-correctness.md)
- [Laying data out for the collector](data-layout.md)
- [Dismissing repeats](dismissing-repeats.md)
- [Figures of 0.3.0](figures-of-0.3.0.md)
- [Figures of 0.5.0](figures-of-0.5.0.md)
- [Figures of 0.6.0](figures-of-0.6.0.md)
- [Figures of 0.7.0](figures-of-0.7.0.md)
- [Where the time goes](where-the-time-goes.md)
- [Timings after less work](timings-after-less-work.md)
- [A full leader](a-full-leader.md)
- [Timings after one crumb](timings-after-one-crumb.md)
- [A wire thread for each shard](wire-thread.md)
- [Timings with wire threads](timings-with-wire-threads.md)
- [A late order can save more](a-late-order-saves-more.md)
- [Floods that fed themselves](floods.md)
- [Inputs at ten times their limits](inputs-at-ten-times-their-limits.md)
- [Levelling off past the limit](levelling-off.md)
- [Storms of moving traders](storms-of-moves.md)
- [Where the rate's targets stand](rate-targets.md)
- [Mass expiries, kill switches and floods of fills](large-jobs.md)
- [The rival: a PostgreSQL outbox](outbox.md)
- [Overload](overload.md)
- [What the leader spends on planning](planning-cost.md)
- [A plan works each thing out once](one-look.md)
- [The router's own time, and ten desks](router-time.md)
- [Scale-out and long histories](scale-out.md)
- [On separate machines](separate-machines.md)
- [Work that grew with the standing book](standing-book.md)
- [Bounding the work of a standing crowd](standing-crowds.md)
- [A crowd takes only sure size](sure-size-in-crowds.md)
- [The whole order path's rate](throughput.md)
- [One time budget for a thread's large jobs](time-budget.md)
- [A storm of TLS handshakes](tls-handshakes.md)
- [Cold routers](warm-up.md)
- [A successor that is warm, and has little else to do](warm-successor.md)
- [A shorter takeover](a-shorter-takeover.md)
- [A leader that is stalled, or starved by its machine](stalled-or-starved-leader.md)

## Tests, checks and the lab

- [What refused 0.7.0, and the runs since](what-refused-0.7.0.md)
- [Tests that finish](tests-that-finish.md), with [each class's time](test-times.csv)
- [The outside check in CI](outside-check-in-ci.md)
- [Counts guard the speed](counted-costs.md)
- [What we assume of libraries and of FIX](assumptions.md)
- [Stalls between two readings of a clock](clock-stalls.md)
- [Upgrades, old clients and staged cases before 0.7.0](checks-of-0.7.0.md)
- [The promises of 0.7.0](promises-of-0.7.0.md)
- [Checks that were put back after release 0.7.0](changed-checks-of-0.7.1.md)
- [Checks that changed with release 0.7.0](changed-checks-of-0.7.0.md)
- [The size of 0.7.0](size-of-0.7.0.md)
- [The fresh seeds of 0.7.0](seeds-of-0.7.0.md)
- [Attempts to break the fixes of 0.7.0](attempts-on-0.7.0s-fixes.md)
- [Checks that changed with release 0.6.0](changed-checks-of-0.6.0.md)
- [What became of 0.5.0's weaker promises](promises-in-0.6.0.md)
- [The first fixes of 0.6.0: checks, cost and leads](first-fixes-of-0.6.0.md)
- [The second fixes of 0.6.0: checks, cost and leads](second-fixes-of-0.6.0.md)
- [Checks that changed with release 0.5.0](changed-checks-of-0.5.0.md)
- [Checks that changed with release 0.3.0](changed-checks.md)
- [Upgrades to 0.5.0 on real processes](upgrades-to-0.5.0.md)
- [The outside check of 0.5.0](outside-check-of-0.5.0.md)
- [The promise check of 0.5.0](promise-check-of-0.5.0.md)
- [Fresh seeds during the last fixes of 0.5.0](fresh-seeds-for-0.5.0.md)
- [The checks of 0.4.0](checks-of-0.4.0.md)
- [Checking the promises from outside](fault-checks.md)
- [Following the manual as a newcomer](following-the-manual.md)
- [A lab that does not hide the routers](lab-cost.md)
- [Wrong answers that no router can prevent](limits-with-no-fix.md)
- [The load client and the audit](load-and-audit.md)
- [One word for each meaning, and one home for each subject](names-and-homes.md)
- [Does a test fail when a safety rule is removed?](safety-rules.md)
- [Keeping the venue out of the measurement](simulated-venue.md)
- [What the simulator did not draw](simulator-draws.md)
- [The simulator](simulator.md)
- [An audit as strict as the promises](stricter-audit.md)
- [Tests of known bugs](tests-of-known-bugs.md)
- [Timings after 0.4.0's known bugs were fixed](timings-after-the-bug-fixes.md)
- [Timings after the redesign](timings-after-the-redesign.md)
- [Timings after the redesign's fixes](timings-after-the-redesigns-fixes.md)
