package io.crossvenue.venue.config;

import com.fasterxml.jackson.annotation.JsonValue;

/** A way in which a venue misbehaves, for a share of messages. */
public enum Fault {
    LATE_ACK("lateAck"),
    LOST_ACK("lostAck"),
    LATE_ORDER("lateOrder"),
    LOST_ORDER("lostOrder"),
    LATE_ANSWER("lateAnswer"),
    LOST_ANSWER("lostAnswer"),
    LATE_REPORT("lateReport"),
    LOST_REPORT("lostReport"),
    REPEATED_REPORT("repeatedReport"),
    REJECT("reject"),
    VAGUE_REJECT("vagueReject"),
    PARTIAL_FILL("partialFill");

    private final String key;

    Fault(String key) {
        this.key = key;
    }

    /** Its name in files and in the control API. */
    @JsonValue
    public String key() {
        return key;
    }
}
