/**
 * Keeps a replica's finished orders on its disk, searches them, and copies missing ones from its peers. Whatever waits
 * for the disk runs on workers. It may use the core and replication, and knows nothing of fronts or venues.
 */
package io.crossvenue.router.archive;
