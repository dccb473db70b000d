/**
 * Checks a run against the promises, and works out its figures. It reads only the run's records. It may use no other
 * package of the project, so that it cannot share a bug with the router.
 */
package io.crossvenue.lab.audit;
