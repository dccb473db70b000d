# Cancels waited for a session

**How it showed.** With four shards and three sessions, 11 children were still live 60 s after every order was cancelled. With one session, the third kill of a term left 11 live too.

**Cause.** A trading shard lent its session only under a kill, and its 5 loans and 240 deferrals were never reset within a term.

**Fix.** While any shard waits, all tell each other how they stand (`SessionStanding`), and keep a queue (`SessionQueue`). A shard that has had its session for 6 s names the next one and logs out.
The named shard dials at once, and the others hold back. Any child that is in flight, in doubt, expiring or to be cancelled earns a turn from a trading shard. Both counts and the `RETURN` need are gone.

| Option | Verdict |
|---|---|
| A need for cancels alone | Not built. It misses children that are left to expire, and those in flight when their shard gave way. |
| Every shard gives way at once, as before | Not built. During a change of password, all would lose the venue. |
| One named lender and borrower | Chosen. No other trading shard lends until someone has logged on since the last loan. A shard that loans do not help waits twice as long each time, up to 96 s. |

**What stays.** A cancel still waits for its turn, and a shard whose children only rest hears of their fills when it next has a session. A venue that cancels on disconnect ends a lender's children.
A venue that lowers its limit below the sessions in use, and drops none, looks like a changed password, so it still takes a kill.

**Tests.** `FewSessionsTest`. `ScarceSessions` now also kills each trader in place of the venue, so the other shards still count as trading.

**On real processes.** Three routers with four shards ran once on 12 cores, at `bc576656`. In each round a venue lowered its sessions and dropped them all, with 48 to 68 children resting. The venue's own count then fell to none.

| Sessions | What ended the orders | Until the last child was gone, s |
|--:|---|--:|
| 3 | Their trader's cancels | 4.7 |
| 1 | The same | 17.8 |
| 2 | A kill of the trader | 11.1 |
| 1 | A kill of the desk, in three rounds | 17.4, 17.8, 17.8 |
