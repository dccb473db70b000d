/**
 * Triggers stops and times slices. It only proposes {@code Release} commands, and {@code routing} then treats the released
 * size like any other. All that it holds follows from the open orders, so a new leader rebuilds it from its ledger.
 */
package io.crossvenue.core.lead.release;
