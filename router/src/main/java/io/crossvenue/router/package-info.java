/**
 * The settings, events and encoding that the router's packages share. This module connects the core's decisions to
 * replication and to the venues. The simulator runs it, so it reaches the world through {@code platform}.
 */
package io.crossvenue.router;
