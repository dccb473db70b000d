/**
 * A sample adapter to copy, for a make-believe venue that speaks lines of words over TCP. Like any adapter, it needs
 * only {@code io.crossvenue.adapter}, the core's types and {@code io.crossvenue.platform}.
 */
package acme;
