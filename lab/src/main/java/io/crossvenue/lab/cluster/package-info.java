/**
 * Runs a scenario's routers, venues and loads as real processes, and plays its events on them. It may use files, ports
 * and signals, and does not use the simulator.
 */
package io.crossvenue.lab.cluster;
