/**
 * Watches the books for the orders that wait in the market, and has {@code routing} look at those that a change could
 * serve.
 */
package io.crossvenue.core.lead.resting;
