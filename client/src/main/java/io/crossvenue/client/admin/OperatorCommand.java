package io.crossvenue.client.admin;

import io.crossvenue.client.ApiClient;
import io.crossvenue.client.ApiCommand;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A command under {@code admin}. */
abstract class OperatorCommand extends ApiCommand {
    /** Each part is escaped. */
    static String admin(String... parts) {
        return Stream.of(parts).map(ApiClient::escape).collect(Collectors.joining("/", "/v1/admin/", ""));
    }
}
