/**
 * A replica's part in Raft. It drives MicroRaft as a state machine with no thread or timer, and itself decides when to
 * stand for election or hand over. It may use {@code log}, {@code peer}, {@code copy} and {@code format}, and it begins
 * only after any recovery.
 *
 * <h2>When the lead moves</h2>
 *
 * <p>The router decides the cases that concern venues and speed, and this package the others. "It" is the leader.
 *
 * <ul>
 *   <li>If its process dies, a follower stands at once.
 *   <li>If it goes silent, followers stand after 40 ms or more, depending on how late its heartbeats have been. A new
 *       process gets 330 ms. If only its shard's thread is blocked, they stand after 200 to 250 ms.
 *   <li>If it or a follower is overloaded, that router's heartbeats say how late its shards' threads have been, and the
 *       others bear up to 2 s more silence from them. If the heartbeats stop too, they wait 120 ms, or up to 700 if
 *       they are overloaded themselves. An overloaded router does not ask for the lead, and the lead moves neither to
 *       it nor from it for speed.
 *   <li>If it hears no majority for 250 to 300 ms, it steps down. A follower that is cut off from it alone is not
 *       ready, and disturbs no one.
 *   <li>If it hears fewer feeds than a follower, it hands over after 3 s, or after half a second if it hears none.
 *   <li>It may be unable for 3 s to log on to a venue, or get no reply there after a session that ended unanswered,
 *       although it hears that venue's feed or has a cancel for it. It then shows the venue in {@code logonsFailedAt},
 *       and hands over to a replica that has not failed there: at once if it can trade nowhere, or else after 3 s more.
 *       It may try again after a minute, and waits four times as long after each failure. So if a venue refuses
 *       everyone, the lead comes to rest.
 *   <li>If its log cannot be written, or a write has taken 3 s, it hands over. No replica is ready in that state.
 *   <li>If commits have waited 250 ms for its own disk, as when it is also cut off from a follower, it asks the
 *       followers to sync a write. It hands over to one that does so within 100 ms, together with a majority that
 *       leaves it out. If there is none, it leads on.
 *   <li>If it cannot dial most of the shard's routers, it has not heard their clocks. It is then not ready, and hands
 *       over half a second after its election. So does a new cluster's router that lacks {@code first-desk}.
 *   <li>If another replica would have saved each order 5 ms in five of the last ten seconds, or 40 ms in three, it hands over. Routers
 *       compare their round trips, lost packets and syncs, how old the venues' feeds are on arrival, and how late the
 *       venues' replies were when each last led. Seconds in
 *       which the leader is overloaded do not count, and a slow router is the last choice as a successor. Each such
 *       handover doubles the least time that this router next leads, from 5 s to 5 minutes.
 *   <li>With several shards, a shard's first replica asks for the lead once it has been fit for 10 s. That wait doubles
 *       each time up to 5 minutes, and is 5 minutes after {@code admin handover} or after commits waited for its disk.
 * </ul>
 *
 * <p>Cold code stalls, so the limits of 200 to 300 ms are four times as long in a process's first 5 s and a term's
 * first second. After a term shorter than 5 s, the next leader may be silent for 2 s during its first 10 s, so that a
 * backlog cannot keep elections going. These limits count only time in which the observer ran, so a machine that is
 * short of CPU stretches them. Readiness goes by the clock: a replica that has not heard its leader or its majority for
 * 1 s is not ready, and nor is a router that has not heard a leader for 1.5 s.
 */
package io.crossvenue.replication.raft;
