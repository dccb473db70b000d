/**
 * The HTTP and WebSocket port, which also serves the console. {@code Routes} lists every call, and {@code RequestGate}
 * checks each request's key, role and size. It may use {@code api.json}, {@code api.metrics}, {@code api.audit} and the
 * router, and does not use the FIX port.
 *
 * <h2>The console</h2>
 *
 * <p>The console is plain ES modules in {@code src/main/resources/console/}, with no build step. Build nodes with
 * {@code ui/dom.js}, which never parses markup. Its tests are in {@code io.crossvenue.labcli.console}. They need
 * {@code chromium} and {@code chromedriver}, and are skipped without them unless you give
 * {@code -Dbrowser.required=true}. {@code LongBlotterTest} with {@code -Dblotter.orders=50000} times loading and
 * scrolling that many orders.
 *
 * <p>These rules keep a slip from sending an order that the trader did not mean. {@code journal/console-input.md} has
 * their reasons.
 *
 * <ul>
 *   <li>Each order needs its own size and limit. The rest of the ticket stays until the next contract, which keeps only
 *       the account.
 *   <li>Enter sends only a ticket that the trader came to with {@code B}, {@code S} or the pointer, or whose size they
 *       typed.
 *   <li>A size or limit that is refused is selected, so that typing replaces it.
 *   <li>A key that has no effect stops the keyboard. The contract closes if the trader types on regardless, if that key
 *       would have chosen what to trade, or if a name is entered as the size or limit.
 *   <li>The book and the alerts hold still while the pointer moves over them. A click on a price that has just moved
 *       sets only the side.
 *   <li>A key picks no row if it would have picked another in the last 0.6 s. If orders arrive faster, the trader must
 *       filter them.
 *   <li>A "Resume" is refused if someone has changed that switch since its dialog opened.
 *   <li>If a repeated change is refused, the console says that it may or may not have been saved, since the first
 *       attempt may still arrive.
 *   <li>A correction to a loaded order shows in the top bar until it is dismissed.
 *   <li>If no leader confirms the kill switches, a banner says that they are not known.
 * </ul>
 *
 * <p>The list of contracts shows the first 200 matches, and the book the best 40 levels on each side. Positions refresh
 * every second.
 */
package io.crossvenue.api.http;
