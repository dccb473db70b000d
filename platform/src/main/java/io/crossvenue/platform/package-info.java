/**
 * Threads, time, sockets and disks as interfaces, which a process gets from its {@code Host}. {@code platform.real}
 * implements them for a machine, and {@code virtual} for the simulator. It uses no other module.
 */
package io.crossvenue.platform;
