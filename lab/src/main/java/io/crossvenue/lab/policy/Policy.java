package io.crossvenue.lab.policy;

import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.core.lead.Tactics;
import io.crossvenue.venuefix.FixAdapter;

/** How a simulated router trades, and how it reaches its venues. */
public interface Policy {
    Policy STANDARD = new Policy() {};

    default Tactics tactics() {
        return Tactics.STANDARD;
    }

    default VenueAdapter adapter() {
        return new FixAdapter();
    }
}
