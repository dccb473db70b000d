/**
 * Draws a scenario's orders from its seed, in the order in which they fall due. It may use {@code lab.scenario}, sends
 * nothing, and reads no clock.
 */
package io.crossvenue.lab.traffic;
