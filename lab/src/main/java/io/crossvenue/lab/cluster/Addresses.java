package io.crossvenue.lab.cluster;

import io.crossvenue.platform.Address;
import java.io.IOException;

/** Where a scenario's processes listen. Each call gives another port. */
interface Addresses {
    Address forRouter(int id) throws IOException;

    /** The index is the venue's place in the scenario, from 0 */
    Address forVenue(int index) throws IOException;
}
