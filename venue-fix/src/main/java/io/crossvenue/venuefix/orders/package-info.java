/**
 * Both ends of the simulated venues' FIX dialect, which {@code docs/simulated-venues.md} introduces. The venue shares
 * this package with the adapter, so it may depend on no class of the core or of {@code adapter}.
 *
 * <p>A reply goes to the connection that asked, and a resting child's fills go to the session's newest. A status answer
 * has up to 1,024 fills and then their corrections. A mass status lists open orders and then those that ended, in pages
 * of up to 200. Corrections come oldest first, in pages of 32.
 *
 * <h2>Messages, each with its MsgType (35) and tags</h2>
 *
 * <ul>
 *   <li><b>Logon:</b> A. The venue's has group 384 of 372 and 385=R, for AF and AD. A router sends neither to a venue
 *       that leaves one out. With 20015, it takes expiries that are multiples of that many microseconds, up to
 *       1,000,000. With 20016=Y, an immediate order may have one too. With 20030=Y, it lists fills.
 *   <li><b>New order:</b> D. 11, 55, 54, 60, 38, 40=2, 44, 59 (3 immediate, 1 until cancelled, 6 until 126), 126 with
 *       59=3 if the Logon allows it, 62 for the last time of entry, 18=6 for post-only.
 *   <li><b>Reduce:</b> G. As a cancel, with 38, the new total. The answer is a report with 150=5 and 38, or a refused
 *       cancel.
 *   <li><b>Cancel:</b> F. 41 and 11 (both the order's id), 55, 54, 60.
 *   <li><b>Status query:</b> H. 11, 790, 55, 54.
 *   <li><b>Report:</b> 8. 37, 11, 60, 55, 54, 39, 14, 151, 150, 17. A fill adds 31, 32, 12 (the fee), 13=3, 851. The
 *       reason is in 103, or 378 for a cancel.
 *   <li><b>Status answer:</b> 8. As a report, with 150=I, 17=0, 790, 779 (as of when), and group 1362 of 1363, 1364,
 *       1365, 1443, 20001 (the fee). 378=110 marks an order that the desk cancelled. Each page holds up to 8 fills.
 *       "Not found" is 39=8, 103=5, 14=0. A rejected order has no 103, and any other 103 reads as a refused query.
 *   <li><b>Bust, price correction:</b> 8. As a fill, with 150=H or G, 17 (the correction's id), 19 (the fill's) and
 *       20014 (when). Every fill has 20011 (when it traded). In a group of fills, 20012 is F, G or H, and 20013 is the
 *       correction's id.
 *   <li><b>Corrections request:</b> AD. 568, 569=0, 20003 (the cursor; 0 for the first page). On a status query, 20003
 *       is the cumulative size after which fills are wanted.
 *   <li><b>Corrections page:</b> AQ. 568, 60, 20003 (the next cursor) and the group of fills, each with 11 and 14.
 *   <li><b>Mass status request:</b> AF. 584, 585=7, 20002 (ended since), 20003 (the page's cursor; 0 for the first).
 *       With 20030=Y, the list has instead the order of each fill since 20002.
 *   <li><b>Mass status page:</b> 8. A report for each order, with 584, 911 (how many), 150=I, 17=0, 37, 11, 55, 54, 39,
 *       14, 151, 378. The last adds 912=Y, 60, 779 and 20003 (the next cursor; 0 at the end). An empty page is one
 *       report with no order.
 *   <li><b>Balance:</b> BA. 922 (the cash) and 899 (what resting orders leave of it). A venue with {@code cash} sends
 *       it unasked, within 100 ms of a logon or a change.
 *   <li><b>Page refused:</b> j. 372=AF, 584, 60, 380.
 *   <li><b>Cancel refused:</b> 9. 37, 11, 41, 60, 39=8, 434=1, 102.
 *   <li><b>Query refused:</b> j. 372=H, 379 (the order's id), 790, 60, 380.
 * </ul>
 *
 * <p>The reason codes from 100 to 113 are, in order: {@code refused}, {@code rate-limit}, {@code halted},
 * {@code closed}, {@code too-late}, {@code invalid}, {@code self-trade}, {@code unknown-order}, {@code duplicate},
 * {@code unavailable} (outcome unknown), {@code requested}, {@code would-take}, {@code expired} and {@code no-funds}.
 * Tags 103 and 102 use FIX's own code where it has one:
 *
 * <ul>
 *   <li>In tag 103, {@code refused} is 0, {@code closed} 2, {@code too-late} 4, {@code unknown-order} 5 and
 *       {@code duplicate} 6.
 *   <li>In tag 102, {@code refused} is 2, {@code too-late} 0, {@code unknown-order} 1 and {@code duplicate} 6.
 * </ul>
 *
 * <h2>Sessions</h2>
 *
 * <p>The dialect is FIX 5.0 SP2 over FIXT.1.1 (1137=9). SenderCompID names the session, and TargetCompID is the venue's
 * name. Sequence numbers reset at each logon, heartbeats are 1 s apart, times have microseconds, and sizes have up to
 * two decimals. Neither end ever resends: a ResendRequest gets a gap fill. A gap, an unreadable message or 4 MiB of
 * unsent output closes the connection. A size, price or fee that cannot be read counts as impossible instead. The
 * router gives up on a logon after 2 s, and on silence after 2.5 s.
 */
package io.crossvenue.venuefix.orders;
