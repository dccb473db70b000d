package io.crossvenue.venue;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogonsTest {
    @Test
    void anOrderSessionOverTheLimitWaitsForAnotherToEndButOneMayLogOnAgain() {
        Rig rig = new Rig("venue: {sessions: 2}");
        DeskConnection first = rig.logOn("S0");
        rig.logOn("S1");

        assertThat(rig.logOn("S2").closed).contains("2 of 2 order sessions");
        assertThat(rig.logOn("S1").closed).isNull();
        first.disconnect();
        assertThat(rig.logOn("S2").closed).isNull();
    }

    @Test
    void aFeedOverTheLimitIsClosed() {
        Rig rig = new Rig("venue: {sessions: 1}");
        Screen first = rig.watch(1);

        assertThat(rig.watch(1).closed).isNotNull();
        assertThat(first.closed).isNull();
    }

    @Test
    void aNewPasswordRefusesLogonsWithoutItAndEndsNoSession() {
        Rig rig = new Rig("");
        DeskConnection desk = rig.logOn();
        rig.play("do: 'settings', set: {password: 'new'}");

        assertThat(rig.logOn().closed).contains("wrong password");
        assertThat(desk.bid("A-1", 50, 1).news()).containsExactly("A-1 WORKING 0");
    }
}
