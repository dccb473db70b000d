/**
 * The venues' books as the feeds show them, with the desk's own children and claims laid over them. None of it is
 * replicated. It may use {@code core.desk}, {@code core.order} and {@code core.money}.
 */
package io.crossvenue.core.market;
