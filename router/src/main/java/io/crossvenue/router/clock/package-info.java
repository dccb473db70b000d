/**
 * Works out the cluster's time from a majority of the routers' wall clocks, and notices a wrong one. It may use
 * {@code router.call} and the links between routers, and it changes no order.
 */
package io.crossvenue.router.clock;
