/**
 * The {@code platform} of a real machine: Netty's loops and sockets, TLS, the file system and the system's clocks. Code
 * that the simulator runs must not use this package.
 */
package io.crossvenue.platform.real;
