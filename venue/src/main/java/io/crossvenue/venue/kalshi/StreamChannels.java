package io.crossvenue.venue.kalshi;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** One WebSocket's subscriptions, and the commands that make and list them. */
final class StreamChannels {
    private final List<String> served;
    private final Set<String> subscribed = new LinkedHashSet<>();
    private final Consumer<ObjectNode> send;

    StreamChannels(List<String> served, Consumer<ObjectNode> send) {
        this.served = served;
        this.send = send;
    }

    boolean any() {
        return !subscribed.isEmpty();
    }

    /** Sends a message on the channel, if that has been subscribed to. A sequence number of 0 is left out. */
    void publish(String channel, String type, long sequence, JsonNode body) {
        if (subscribed.contains(channel)) {
            ObjectNode frame = KalshiJson.object().put("type", type).put("sid", sid(channel));
            send.accept((sequence == 0 ? frame : frame.put("seq", sequence)).set("msg", body));
        }
    }

    /** Answers the command, and returns the channels that it subscribes to. */
    List<String> obey(JsonNode command) {
        List<String> channels = new ArrayList<>();
        command.at("/params/channels").forEach(channel -> channels.add(channel.asText()));
        String name = command.path("cmd").asText("");
        if (name.equals("list_subscriptions")) {
            ObjectNode answer = reply(command, "ok");
            ArrayNode all = answer.putArray("msg");
            subscribed.forEach(channel -> all.add(describe(channel)));
            send.accept(answer);
        } else if (!name.equals("subscribe")) {
            refuse(command, 5, "Unknown command");
        } else if (channels.isEmpty() || !served.containsAll(channels)) {
            refuse(command, 8, "Unknown channel name");
        } else {
            channels.forEach(channel -> send.accept(
                    subscribed.add(channel)
                            ? reply(command, "subscribed").set("msg", describe(channel))
                            : reply(command, "ok").put("sid", sid(channel))));
            return channels;
        }
        return List.of();
    }

    int sid(String channel) {
        return served.indexOf(channel) + 1;
    }

    private JsonNode describe(String channel) {
        return KalshiJson.object().put("channel", channel).put("sid", sid(channel));
    }

    void refuse(JsonNode command, int code, String text) {
        send.accept(reply(command, "error")
                .set("msg", KalshiJson.object().put("code", code).put("msg", text)));
    }

    private static ObjectNode reply(JsonNode command, String type) {
        return KalshiJson.object()
                .put("type", type)
                .put("id", command.path("id").asLong());
    }
}
