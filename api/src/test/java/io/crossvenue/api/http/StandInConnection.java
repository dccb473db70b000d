package io.crossvenue.api.http;

import java.util.OptionalLong;

/** An idle connection whose loop is behind, so that it only notes that it was asked to close. */
final class StandInConnection implements SpareConnections.Connection {
    boolean busy;
    boolean submitting;
    boolean askedToClose;

    @Override
    public OptionalLong idleSinceNs() {
        return busy ? OptionalLong.empty() : OptionalLong.of(0);
    }

    @Override
    public boolean submitting() {
        return submitting;
    }

    @Override
    public void closeWhenIdle() {
        askedToClose = true;
    }
}
