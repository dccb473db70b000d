package io.crossvenue.outside.client;

import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quickfix.SessionID;
import quickfix.SessionSettings;

/** The settings that the FIX manual gives for a stock QuickFIX/J initiator, with a shorter heartbeat. */
final class FixSettings {
    private FixSettings() {}

    static SessionSettings of(SessionID id, String key, List<String> addresses, @Nullable Trust trust) {
        Map<String, String> values = new HashMap<>(Map.of(
                "ConnectionType",
                "initiator",
                "LogonTag",
                "554=" + key,
                "LogonTag1",
                "347=ISO-8859-1",
                "HeartBtInt",
                "2",
                "ReconnectInterval",
                "1",
                "NonStopSession",
                "Y"));
        int first = Chance.between(0, addresses.size() - 1);
        for (int i = 0; i < addresses.size(); i++) {
            URI address = URI.create("fix://" + addresses.get((first + i) % addresses.size()));
            String suffix = i == 0 ? "" : Integer.toString(i);
            values.put("SocketConnectHost" + suffix, address.getHost());
            values.put("SocketConnectPort" + suffix, Integer.toString(address.getPort()));
        }
        if (trust != null) {
            values.put("SocketUseSSL", "Y");
            for (String store : List.of("SocketTrustStore", "SocketKeyStore")) {
                values.put(store, trust.storeFile().toString());
                values.put(store + "Password", Trust.PASSWORD);
            }
        }
        SessionSettings settings = new SessionSettings();
        values.forEach((name, value) -> settings.setString(id, name, value));
        return settings;
    }
}
