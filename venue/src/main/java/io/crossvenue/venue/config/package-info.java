/**
 * A simulated venue's settings, faults and events, with their checks. It uses none of the venue's other packages.
 */
package io.crossvenue.venue.config;
