/**
 * Other ways to route, some of them unsafe, with which the simulator compares the router and tests the audit. The
 * unsafe ones wrap a venue's adapter, so that the router itself holds no unsafe code.
 */
package io.crossvenue.lab.policy;
