package io.crossvenue.router.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.replication.ReplicaStatus;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RoleAgainTest {
    @Test
    void onlyNewStopsAreSent() {
        Notice.RoleAgain again =
                (Notice.RoleAgain) Notice.RoleAgain.of(role(1, 2, 3), role(1, 2).stops());

        assertThat(again.role()).isEqualTo(role(3));
        assertThat(again.after(role(1, 2))).isEqualTo(role(1, 2, 3));
    }

    @Test
    void allAreSentOnceOneHasGone() {
        assertThat(Notice.RoleAgain.of(role(2, 3), role(1, 2).stops())).isEqualTo(role(2, 3));
        assertThat(Notice.RoleAgain.of(role(), role(1).stops())).isEqualTo(role());
    }

    private static Notice.Role role(long... tokens) {
        List<DeskStop> stops = LongStream.of(tokens)
                .mapToObj(token -> new DeskStop(token, "ops", ChangeDate.NONE, 1, new DeskChange.RevokeKey("ann", "")))
                .toList();
        ReplicaStatus status = new ReplicaStatus("leader", 1, 0, 1, true, "");
        return new Notice.Role(
                0, 1, 0, status, VenueContact.NONE, DeskVersion.NONE, false, false, stops, 1, false, false);
    }
}
