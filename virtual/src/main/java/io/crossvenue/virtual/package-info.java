/**
 * A {@code platform} on virtual time: machines, processes, disks and the network between them, all in the caller's
 * thread, with the faults that can strike them. It uses no other module.
 */
package io.crossvenue.virtual;
