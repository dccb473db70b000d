/**
 * What a simulated venue remembers of each of the desk's children, so that it can answer queries and lists. Of the
 * venue's packages, it may use only {@code config}.
 */
package io.crossvenue.venue.child;
