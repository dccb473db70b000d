/** Readers of the values that earlier releases stored in another form. It may use only the core. */
package io.crossvenue.router.legacy.format;
