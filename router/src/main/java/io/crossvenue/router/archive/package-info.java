/**
 * Keeps a replica's finished orders on its disk, searches them, and copies missing ones from its peers. Whatever waits
 * for the disk runs on workers. It may use the core and replication, and knows nothing of fronts or venues.
 *
 * <h2>Why a repeat cannot trade again</h2>
 *
 * <p>Four rules keep a repeated submit from trading again once its order has left memory:
 *
 * <ul>
 *   <li>A finished order stays in the ledger until a majority has synced it to their archives.
 *   <li>A search of the archive is made again if orders left memory while it ran.
 *   <li>A replica whose archive is behind fills it from a peer, or else from a damaged copy. Until then it serves no
 *       submit or lookup from it.
 *   <li>An archive opens as a prefix of its history, or is called damaged. It is used only as far as the log, or a
 *       peer, shows the same history.
 * </ul>
 *
 * <h2>Damage and loss</h2>
 *
 * <p>After a crash, a replica gets its archive's unsynced tail again from the log or a peer. An archive's blocks are
 * checked whenever they are read. Each replica also checks one of its files every 10 s, while all the others have its
 * orders. A lone replica does not.
 *
 * <p>A running replica that finds damage stops before it moves the folder aside. A damaged folder that will not open
 * gives no orders.
 *
 * <p>When an operator accepts a loss, the orders before the gap are kept, as are those that any replica's log still
 * has. The venues' corrections are read again, and the venues list their children again so that repeats are refused.
 * The vouch returns once trading has stopped, or after 3 s if a shard has no leader. If a slow replica turns out to
 * have some of those orders, the others copy its archive, one at a time.
 */
package io.crossvenue.router.archive;
