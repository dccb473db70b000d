/**
 * Busts, new prices, late fills and strays: what a venue's words make of a child's trades, once its end or an operator
 * has closed them. The ledger applies these rules in {@code LateNews}, and a leader brings it the reports in {@code
 * CorrectionHandler}.
 */
package io.crossvenue.core.correction;
