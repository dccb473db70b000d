package io.crossvenue.client.admin;

import io.crossvenue.client.ApiClient;
import io.crossvenue.client.ApiCommand;
import io.crossvenue.core.Refusal;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A command under {@code admin}. */
abstract class OperatorCommand extends ApiCommand {
    /** Each part is escaped. */
    static String admin(String... parts) {
        Refusal.require(!List.of(parts).contains(""), "a name or an id is empty");
        return Stream.of(parts).map(ApiClient::escape).collect(Collectors.joining("/", "/v1/admin/", ""));
    }
}
