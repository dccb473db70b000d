package io.crossvenue.router.legacy.format;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.crossvenue.core.correction.CorrectionCursor;
import io.crossvenue.core.desk.Role;
import java.io.IOException;
import java.util.stream.Stream;

/** Reads both CBOR forms of each stored component whose type has changed. */
public final class ChangedTypes {
    private ChangedTypes() {}

    public static SimpleModule readers() {
        return new SimpleModule()
                .addDeserializer(Role.class, new RoleOrFlag())
                .addDeserializer(CorrectionCursor.class, new CursorOrNumber());
    }

    /** Releases up to 0.4.0 stored whether a trader is an operator, in the place of the role. */
    private static final class RoleOrFlag extends JsonDeserializer<Role> {
        @Override
        public Role deserialize(JsonParser in, DeserializationContext context) throws IOException {
            if (in.currentToken().isBoolean()) {
                return in.getBooleanValue() ? Role.OPERATOR : Role.TRADER;
            }
            String name = in.getText();
            return Stream.of(Role.values())
                    .filter(role -> role.name().equals(name))
                    .findAny()
                    .orElseThrow(() -> new IOException("a role is unknown"));
        }
    }

    /** Releases up to 0.4.0 stored a cursor of corrections as a number, with 0 for the start. */
    private static final class CursorOrNumber extends JsonDeserializer<CorrectionCursor> {
        @Override
        public CorrectionCursor deserialize(JsonParser in, DeserializationContext context) throws IOException {
            if (in.currentToken().isNumeric()) {
                long number = in.getLongValue();
                return number == 0 ? CorrectionCursor.START : new CorrectionCursor(Long.toString(number));
            }
            String[] components = context.readValue(in, String[].class);
            if (components.length != 1) {
                throw new IOException("a cursor is malformed");
            }
            return new CorrectionCursor(components[0]);
        }
    }
}
