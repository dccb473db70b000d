/**
 * Measures how quickly each router could commit an order and reach the venues, so that the lead can go to a quick one. It
 * touches only the links between routers, and has no say in votes.
 */
package io.crossvenue.router.speed;
