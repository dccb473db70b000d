package io.crossvenue.router.archive;

/**
 * An archive's word, given on any thread, that no order through this position has some key.
 *
 * @param era rises whenever the archive's position falls, which voids the word
 */
public record MissingKey(int era, long through) {}
