/**
 * The commands of the outside check: {@code trade} writes a record, and {@code check} judges it. The check follows the
 * manual alone and may use no other module, so that it shares none of their blind spots.
 */
package io.crossvenue.outside;
