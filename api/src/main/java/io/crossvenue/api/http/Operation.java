package io.crossvenue.api.http;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One call of the API.
 *
 * @param id its {@code operationId} in the OpenAPI document, and its label in the metrics
 * @param pool what it counts against until it has been answered; null if it is never turned away
 */
record Operation(String id, Access access, Capacity.@Nullable Pool pool, int bodyBytesMax, Work work) {
    /** Who may make a call. */
    enum Access {
        ANYONE,
        TRADER,
        OPERATOR,
        /**
         * An operator; or, while no leader has told this router of any keys, whoever can read its data folder.
         * Otherwise nobody could help a cluster that cannot elect a leader without help.
         */
        RESCUER
    }

    /** Runs on the loop. It may throw a {@link Refusal} or a {@link Problem}, or fail with one. */
    @FunctionalInterface
    interface Work {
        CompletableFuture<Answer> answer(Call call);
    }
}
