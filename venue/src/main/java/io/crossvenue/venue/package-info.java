/**
 * Puts one simulated venue together, on real or virtual time, and serves its control API. The venue is the judge of the
 * router, so this module shares only wire formats and {@code platform} with it.
 */
package io.crossvenue.venue;
