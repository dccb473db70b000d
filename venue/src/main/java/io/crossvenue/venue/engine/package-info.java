/**
 * The life of the desk's children at a simulated venue. {@code Engine} decides, records, and returns the reports. It
 * may use the books, the account and the record, and it handles no connection.
 */
package io.crossvenue.venue.engine;
