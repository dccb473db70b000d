/**
 * What every part of one simulated venue works with: its clock, its delays, and the settings and faults in force. It
 * may use {@code config}, {@code random} and {@code platform}.
 */
package io.crossvenue.venue.runtime;
