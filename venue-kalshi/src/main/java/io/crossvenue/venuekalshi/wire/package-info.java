/** HTTP, WebSocket, signatures and figures, as both the adapter and the simulated venue need them. It knows nothing of the router. */
package io.crossvenue.venuekalshi.wire;
