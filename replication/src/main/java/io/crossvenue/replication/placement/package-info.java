/**
 * Decides which routers hold each shard, and takes a move to its goal one step at a time. It may use {@code log},
 * {@code peer} and {@code format}. The newcomer gets its state from {@code recovery}.
 *
 * <p>Shard 0's log decides the placement, and each router syncs it before acting on it. A shard changes routers only
 * while a majority of its replicas stays and is ready, and the one that leaves first hands over if it leads. A newcomer
 * inherits the leaver's log and vote. When three replicas become five, it takes the newest log of two of the three.
 * Failing that, it recovers like a replaced machine. A restart of any router loses none of this.
 * The step waits while the leaver has better contact with the venues than every other replica.
 * {@code journal/placement.md} and {@code journal/bugs/a11-crash-during-a-move.md} have the arguments.
 *
 * <p>A placement lists all its versions. If two lists show that each history went on after the other began, and they
 * differ by a move, neither placement replaces the other. Routers that hear of such a rival stop their replicas, and
 * wait for an operator. So do added routers that a restored cluster does not know of. To find that out before it
 * trades, an added router that starts waits up to 2 s for the earlier routers to answer, retired ones too.
 */
package io.crossvenue.replication.placement;
