/**
 * The traders' FIX 4.4 port. It turns each request into calls on the router's front, and keeps a session's checkpoint
 * in the cluster so that any router can continue it. It builds on {@code session}, {@code request} and {@code report},
 * in that order, and does not use the HTTP port.
 *
 * <p>{@code docs/fix.md} has what a trader must know. The rest of this comment specifies the rare cases.
 *
 * <h2>Logons</h2>
 *
 * <p>Without MessageEncoding, answers are in UTF-8 until the engine sends text that is not. Text that ISO-8859-1 cannot
 * hold, such as an id given over HTTP, always travels as UTF-8.
 *
 * <p>After a second Logon has taken a session over, any request but a cancel may get the first connection logged out.
 * That connection can cancel the second one's orders only by OrderID. The Logon is answered once every shard knows of
 * it, or after 2 s. A shard that was away hears of it on its return, and in any case before a mass cancel is confirmed.
 *
 * <p>A first Logon at a router that has not heard from a shard since it started gets all the trader's kept orders on
 * that shard once it is back, with PossResend = Y.
 *
 * <p>To keep its numbers under 100 times the engine's, the router sends a TestRequest after about 100 messages for each
 * that it receives. A Logout behind a gap waits up to 10 s for it, because a cancel may be in it.
 *
 * <h2>Fields</h2>
 *
 * <p>These are taken only with the values that every order has: Currency and SettlCurrency {@code USD}, HandlInst 1 or
 * 2, SettlType 0, PriceType 2, and LocateReqd and ForexReq {@code N}. PositionEffect {@code O} is taken too.
 * Descriptions of the instrument are ignored, and not checked. The routing fields (50, 57, 115, 116, 128, 129 and 142
 * to 145) come back reversed. A mass status or trade capture request for an unknown Symbol is refused.
 *
 * <p>A fill's or correction's ExecID is the child's id, a colon and the venue's own id. On a Restated report,
 * ExecRestatementReason (378) is 5 if the quantity fell, and otherwise 99. The status that answers a resent order bears
 * the order's latest ClOrdID.
 *
 * <h2>The order of requests</h2>
 *
 * <p>If a request is refused, its ClOrdID goes on naming the order until the engine answers the TestRequest that
 * follows the refusal.
 *
 * <p>A cancel that has waited half a second, even in a long replay, passes unanswered replacements. An order that is
 * still Pending New is then not tried again.
 *
 * <p>If SendingTime has no milliseconds, or OrigClOrdID does not name the last amendment, a replacement can be refused
 * within 2 s of an amendment from elsewhere, or just after the engine's clock is set back. A replacement that seems over
 * 50 ms old, or a mass cancel that may be, can wait half a second for the answer to a TestRequest. So can an order or a
 * cancel that would be refused for its date alone.
 *
 * <p>A resent order or mass cancel whose TransactTime is from before the connection's first new request counts as sent
 * before all of that connection's new requests.
 *
 * <h2>Unknown ClOrdIDs</h2>
 *
 * <p>An unknown ClOrdID gets BusinessMessageReject reason 1, in place of OrdStatus 8, if this connection refused it. It
 * also does if the trader has an open order on the Symbol, unless this connection first sent that order and the trader
 * has used no other SenderCompID.
 *
 * <p>It gets reason 0 if it names a request whose order was not found, or if no order has it since a loss of history.
 * The engine should then give the OrderID.
 *
 * <h2>Replays</h2>
 *
 * <p>A report counts as read once the engine answers, within 2 s, the TestRequest that follows it. A report from a
 * merged span may show an earlier ClOrdID or OrigClOrdID, and a Replaced may show a later time.
 *
 * <p>A replayed cancel takes effect even if it once got reason 4. If it names a refused request, the router asks for
 * that one again too, and for a chain of up to 100 of them. After a reset, the engine must resend both or give the
 * OrderID.
 *
 * <p>A replayed order is also rejected as stale when the router cannot tell whether it was refused before. That is so
 * if it is older than the session's last 256 refusals or a Logon with a cursor, or if your last connection began with a
 * reset or a cursor and its router crashed.
 *
 * <h2>A lost shard</h2>
 *
 * <p>A router that has had no leader in reach for 10 s logs its sessions out. So does one that has lost one shard for
 * that long, again at 30 s, at 90 s and so on, and it shuts its port for 3 s each time. It first waits until
 * another router says that it can open a session, and has shard 0 or lacks fewer of the same shards. Until then its
 * sessions can still trade on the other shards, and a News tells them which ones they cannot hear.
 * While no router in reach has shard 0 and another shard works,
 * the port is shut for only 2 s in every 12, so that refused Logons can renew their leases.
 *
 * <h2>Further bounds</h2>
 *
 * <ul>
 *   <li>Without shard 0, a session may have 4,000 unanswered orders and replacements on other shards. If the refusal of
 *       one more cannot be saved, it gets no answer, and a Logout follows once shard 0 is in reach.
 *   <li>Cancels are never refused. With 10,000 unanswered, later messages wait, but renew a lease. Messages that
 *       it has yet to read renew no lease.
 *   <li>The router keeps 64 KiB of reports for a ResendRequest. If more are asked for, it logs the session out, and the
 *       next Logon recovers them.
 *   <li>An engine that makes no progress on a ResendRequest for 10 s is logged out.
 *   <li>Each API thread holds up to 20,000 of a trader's cancels from closed connections while they wait for a leader.
 *       Any more are left to the engine's replay. So are a trader's past 100, and likewise its mass cancels, once all
 *       traders' would fill an eighth of the heap.
 *   <li>Mass cancels are never refused either. While a shard is down and over 10,000 of a trader's wait on one API
 *       thread, one that a later cancel of its connection covers gets BusinessMessageReject reason 0, which names that
 *       cancel. With 20,000 unanswered, the session's later messages wait likewise. Past 40,000, those from closed
 *       connections are left to the engine's replay.
 *   <li>Past 1,000 refused replacements and cancels on a connection, or 1,000 of a trader's open orders on a shard, an
 *       unknown ClOrdID always gets reason 1.
 *   <li>An order remembers 10,000 ClOrdIDs of old replacements that do not count up one by one. After that, a number
 *       that a rising counter skips counts as used.
 * </ul>
 */
package io.crossvenue.api.fix;
