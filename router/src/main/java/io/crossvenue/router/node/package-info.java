/**
 * Puts one router together: a thread for each shard that it holds, a front for each API thread, and its copy of the
 * desk. Of the router's other packages, only {@code rehearsal} may use it.
 */
package io.crossvenue.router.node;
