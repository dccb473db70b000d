package io.crossvenue.core.desk;

/**
 * A change to the desk, on the record.
 *
 * @param number from 1, with no gaps
 * @param token tells a repeat of one request from a second request
 */
public record Revision(int number, long token, String by, long atMicros, DeskChange change) {}
