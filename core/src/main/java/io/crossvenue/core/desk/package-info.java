/**
 * The desk, which is everything that operators set: venues' terms, contracts, traders, limits, adjustments and kill
 * switches. It is the sum of numbered revisions, and {@code DeskRepair} merges two histories of them. It may use
 * {@code core.money} and {@code core.order}.
 */
package io.crossvenue.core.desk;
