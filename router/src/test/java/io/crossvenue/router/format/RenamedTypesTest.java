package io.crossvenue.router.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.ledger.TombstoneCommand;
import io.crossvenue.router.call.Call;
import org.junit.jupiter.api.Test;

/** Logs that are already written, and routers that are not yet upgraded, know these types by their first names. */
class RenamedTypesTest {
    @Test
    void aRenamedTypeKeepsItsTag() {
        assertTagged(Command.class, TombstoneCommand.SetTombstone.class, "FenceOrder");
        assertTagged(Command.class, OrderEdit.RaiseChildCap.class, "Spare");
        assertTagged(Call.class, Call.SettleByHand.class, "Settle");
    }

    @Test
    void noTwoCommandsShareAName() {
        assertThat(Cbor.members(Command.class).map(Class::getSimpleName)).doesNotHaveDuplicates();
    }

    private static <T> void assertTagged(Class<T> family, Class<? extends T> member, String tag) {
        T value = new AnyValue(1).of(member);
        byte[] bytes = Cbor.encode(value);

        // After the version and the array's head comes the tag, as a short CBOR text.
        assertThat(new String(bytes, ISO_8859_1).substring(2)).startsWith((char) (0x60 + tag.length()) + tag);
        assertThat(Cbor.decode(bytes, family)).isEqualTo(value);
    }
}
