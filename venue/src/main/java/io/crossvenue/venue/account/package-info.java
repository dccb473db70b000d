/** The desk's money and positions at the venue. It knows children and their fills, and nothing of books or connections. */
package io.crossvenue.venue.account;
