/**
 * The arithmetic of a split: {@code Planner} divides a size among offers by price net of fees. Quotes and merged books
 * are here too. It reads {@code core.market} and {@code core.desk}, and neither proposes nor sends anything.
 */
package io.crossvenue.core.plan;
