/**
 * Seeded random streams and distributions. It uses no other package of the project.
 */
package io.crossvenue.venue.random;
