/**
 * Moves a full loop's sockets to a second thread, and back when the loop has room again. Only bytes cross between the two, so
 * every handler stays on its own loop. It uses only the platform's interfaces, so the simulator runs it unchanged.
 */
package io.crossvenue.platform.sockets;
