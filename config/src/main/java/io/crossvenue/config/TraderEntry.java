package io.crossvenue.config;

import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A trader in the file. The file is copied around, so it takes a key's hash and never the key. */
public record TraderEntry(
        String name,
        @Nullable String role,
        @Nullable String keyHash,
        @Nullable LimitsEntry limits) {
    public TraderEntry {
        trader(Values.required("name", name), role, keyHash, null);
        if (limits != null) {
            limits.check();
        }
    }

    Trader trader() {
        return trader(name, role, keyHash, limits);
    }

    private static Trader trader(
            String name, @Nullable String role, @Nullable String keyHash, @Nullable LimitsEntry limits) {
        return new Trader(
                        name,
                        role == null ? Role.TRADER : Values.choice("role", role, Role.class),
                        keyHash == null ? List.of() : List.of(Keys.checkedHash(keyHash)),
                        limits == null ? Limits.UNSET : limits.over(Limits.UNSET))
                .checked();
    }
}
