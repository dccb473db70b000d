/**
 * The lines of the record that the outside check's client writes and its checker reads. It uses no other package of the
 * project.
 */
package io.crossvenue.outside.record;
