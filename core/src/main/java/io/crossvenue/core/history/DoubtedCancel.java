package io.crossvenue.core.history;

/**
 * A cancel that was taken for one made by hand. It may yet prove to be the pull of a router that had just been cut off. It is stored.
 *
 * @param atMicros when the leader heard of it
 */
public record DoubtedCancel(String venue, String childId, long atMicros) {}
