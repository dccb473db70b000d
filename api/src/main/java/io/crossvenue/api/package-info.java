/**
 * What the HTTP and FIX ports share: an API thread, its view of the cluster, and the clock that dates each request. The
 * ports reach orders only through {@code router.front}. This package uses neither port.
 *
 * <h2>How requests are dated</h2>
 *
 * <p>{@code docs/held-up-requests.md} gives the rules that clients see. These cases make a date less exact:
 *
 * <ul>
 *   <li>The margin within which two requests count as simultaneous is briefly 100 ms after a router has failed or
 *       returned with its clock that far off.
 *   <li>A request that had to wait for the router before it was whole, as in a TLS handshake or a large upload, is
 *       dated from the start of that wait. So is any that follows on its connection within 250 ms of its answer.
 *   <li>A frozen machine gets its clients' bytes only when their TCP resends them. So after a router has stood still
 *       for over 3 s, each open connection gets one 503 for its next change that can be too old. That lasts as long
 *       again as the pause, and 2 minutes at most.
 *   <li>The desk's history lists up to five rows of an upload that already matched, as "confirmed". With more, or after
 *       a repair of the desk, the router cannot tell which rows of that kind were overtaken.
 * </ul>
 */
package io.crossvenue.api;
