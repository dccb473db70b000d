/**
 * Busts, new prices, late fills and strays: what a venue's words make of a child's trades, once its end or an operator
 * has closed them. The ledger applies these rules in {@code LateNews}, and a leader brings it the reports in {@code
 * CorrectionHandler}.
 *
 * <h2>Rare cases</h2>
 *
 * <ul>
 *   <li>An entry with impossible figures in a venue's list of corrections quarantines the venue. The router asks for
 *       that page again, and reads no further, until it is right. If it is still impossible once an operator lifts the
 *       quarantine, the router skips it and quarantines the venue once more.
 *   <li>A new price that overtakes its fill waits while the router asks for the fill's own figures. If the venue
 *       answers with only the new figures, the fill is booked at those. What stands is the same either way.
 *   <li>If too high a total ended a child, and the venue then answers that the child is live, the router cancels it and
 *       its size stays held.
 *   <li>A final order with over 1,000 fills takes corrections only from the venue's list, which can delay them by one
 *       reading.
 * </ul>
 */
package io.crossvenue.core.correction;
