/**
 * A router's Prometheus metrics, and the recent latencies that the console charts. It observes the router and its
 * replicas, and changes nothing in them.
 */
package io.crossvenue.api.metrics;
