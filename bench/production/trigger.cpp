// Stage two of the production fill, for the synthetic detector that docs/detector.md describes. Together the two
// algorithms read every tracker and calorimeter hit. SECTORS is set by the compiler, and makes one release differ from the next.
#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <numbers>
#include <string>

#include "kestrel.h"

namespace {

struct Hit {
    int phi;
    double z_mm, et_gev;
};

uint32_t end_of_calorimeters(uint32_t boards) { return boards - 3 * std::max(1u, boards / 60); }
uint32_t end_of_tracker(uint32_t boards) { return end_of_calorimeters(boards) - 2 * std::max(1u, boards / 30); }

void for_each_hit(kestrel_event &event, uint32_t first_board, uint32_t end_board, auto visit) {
    constexpr int time_gate = 12;  // hits outside it belong to other crossings
    for (uint32_t board = first_board; board < end_board; board++) {
        const kestrel_payload payload = kestrel_board(&event, board);
        for (size_t at = 0; at < payload.size; at += sizeof(uint64_t)) {
            uint64_t word;
            std::memcpy(&word, payload.data + at, sizeof word);
            if (std::abs(static_cast<int8_t>(word >> 12)) <= time_gate) {
                visit(Hit{static_cast<int>(word >> 40), (static_cast<int32_t>(word >> 8) >> 12) / 32.0, (word & 0xfff) / 10.0});
            }
        }
    }
}

void *read_beam_spot(kestrel_setup *setup) {
    const kestrel_bytes payload = kestrel_condition(setup, "beam_spot");
    return new double(std::stod(std::string(reinterpret_cast<const char *>(payload.data), payload.size)));
}

void find_centre(void *state, kestrel_event *events, size_t count) {
    const double beam_z = *static_cast<double *>(state);
    std::for_each_n(events, count, [&](kestrel_event &event) {
        double hits = 0, sum = 0;
        for_each_hit(event, 0, end_of_tracker(event.boards), [&](Hit hit) { hits++, sum += hit.z_mm; });
        const double row[] = {sum / std::max(hits, 1.0) - beam_z, beam_z, hits};
        kestrel_add_row(&event, row);
    });
}

void find_hottest_sector(void *, kestrel_event *events, size_t count) {
    std::for_each_n(events, count, [](kestrel_event &event) {
        std::array<double, SECTORS> et{};
        for_each_hit(event, end_of_tracker(event.boards), end_of_calorimeters(event.boards),
                     [&](Hit hit) { et[int64_t{hit.phi} * SECTORS >> 24] += hit.et_gev; });
        const auto hottest = std::ranges::max_element(et);
        const double row[] = {*hottest, (hottest - et.begin() + 0.5) * 2 * std::numbers::pi / SECTORS};
        kestrel_add_row(&event, row);
    });
}

}  // namespace

int main() {
    const kestrel_algorithm algorithms[] = {
        {
            .name = "centre",
            .stage = 2,
            .doc = "The tracker hits' mean distance along the beam from the beam spot, and that spot, in mm.",
            .columns = "dz beam_z hits",
            .conditions = "beam_spot",
            .set_up = read_beam_spot,
            .run = find_centre,
        },
        {
            .name = "hottest_sector",
            .stage = 2,
            .doc = "The calorimeters' sector with the most energy: et in GeV, and phi in radians.",
            .columns = "et phi",
            .run = find_hottest_sector,
        },
    };
    return kestrel_main(algorithms, std::size(algorithms));
}
