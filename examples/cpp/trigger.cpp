// Two stage-one algorithms for the synthetic detector, which docs/detector.md describes. `phi_jets` reconstructs jets in
// plain C++, and `dijet_network` scores the whole calorimeter with an ONNX model.
#include <algorithm>
#include <cmath>
#include <cstring>
#include <numbers>

#include "kestrel.h"
#include "network.h"

namespace {

constexpr int phi_steps = 1 << 24;

struct Hit {
    int phi, z, counts;
};

// Calorimeters reads the hits of both calorimeters, whose boards lie just before the muon system's.
class Calorimeters {
public:
    explicit Calorimeters(uint32_t boards) : end_(boards - 3 * std::max(1u, boards / 60)), first_(end_ - 2 * std::max(1u, boards / 30)) {}

    void for_each_hit(kestrel_event &event, auto visit) const {
        constexpr int time_gate = 12;  // hits outside it belong to other crossings
        for (uint32_t board = first_; board < end_; board++) {
            const kestrel_payload payload = kestrel_board(&event, board);
            for (size_t at = 0; at < payload.size; at += sizeof(uint64_t)) {
                uint64_t word;
                std::memcpy(&word, payload.data + at, sizeof word);
                if (std::abs(static_cast<int8_t>(word >> 12)) <= time_gate) {
                    visit(Hit{static_cast<int>(word >> 40), static_cast<int32_t>(word >> 8) >> 12, static_cast<int>(word & 0xfff)});
                }
            }
        }
    }

private:
    uint32_t end_, first_;
};

// JetFinder sums the energy in sectors of azimuth, and makes a jet of each peak together with its two neighbours.
class JetFinder {
public:
    explicit JetFinder(kestrel_setup *setup) : calorimeters_(setup->boards), gev_per_count_(kestrel_value(setup, "gev_per_count")) {}

    void run(kestrel_event *events, size_t count) const {
        std::for_each_n(events, count, [this](kestrel_event &event) { find_jets(event); });
    }

private:
    void find_jets(kestrel_event &event) const {
        constexpr int sectors = 32;
        constexpr double least_et = 10;
        std::array<int, sectors> counts{};
        calorimeters_.for_each_hit(event, [&](Hit hit) { counts[hit.phi / (phi_steps / sectors)] += hit.counts; });
        for (int sector = 0; sector < sectors; sector++) {
            const int before = counts[(sector + sectors - 1) % sectors], after = counts[(sector + 1) % sectors];
            const double et = gev_per_count_ * (before + counts[sector] + after);
            if (counts[sector] > before && counts[sector] >= after && et > least_et) {
                const double row[] = {et, (sector + 0.5) * 2 * std::numbers::pi / sectors};
                kestrel_add_row(&event, row);
            }
        }
    }

    Calorimeters calorimeters_;
    double gev_per_count_;
};

// Tagger gives each event one row, with the network's score.
class Tagger {
public:
    // The program starts in the release's folder, and can open no file outside it.
    explicit Tagger(kestrel_setup *setup) : calorimeters_(setup->boards), network_("dijet.onnx") {}

    void run(kestrel_event *events, size_t count) {
        images_.assign(count, Image{});
        for (size_t i = 0; i < count; i++) {
            calorimeters_.for_each_hit(events[i], [&](Hit hit) { draw(hit, images_[i]); });
        }
        const std::vector<float> scores = network_.scores(images_);
        for (size_t i = 0; i < count; i++) {
            const double row[] = {scores[i]};
            kestrel_add_row(&events[i], row);
        }
    }

private:
    static void draw(Hit hit, Image &image) {
        constexpr int z_steps = 1 << 19;  // 16 m, which is the calorimeters' length
        const int z = std::clamp((hit.z + z_steps / 2) / (z_steps / z_cells), 0, z_cells - 1);
        float &cell = image[hit.phi / (phi_steps / phi_cells) * z_cells + z];
        cell = std::min<float>(cell + hit.counts, brightest_cell);
    }

    Calorimeters calorimeters_;
    Network network_;
    std::vector<Image> images_;
};

// These two templates give a class the functions that kestrel.h expects.
template <class Algorithm>
void *set_up(kestrel_setup *setup) {
    return new Algorithm(setup);
}

template <class Algorithm>
void run(void *state, kestrel_event *events, size_t count) {
    static_cast<Algorithm *>(state)->run(events, count);
}

}  // namespace

int main() {
    const char *calorimeter_boards = "424-455";  // of 480 boards; this affects only which boards are fetched first
    const kestrel_constant jet_constants[] = {{.name = "gev_per_count", .default_value = 0.1, .min = 0.01, .max = 1}, {}};
    const kestrel_algorithm algorithms[] = {
        {
            .name = "phi_jets",
            .stage = 1,
            .doc = "Jets from the calorimeters' energy by azimuth: et in GeV, and phi in radians.",
            .columns = "et phi",
            .constants = jet_constants,
            .start_boards = calorimeter_boards,
            .set_up = set_up<JetFinder>,
            .run = run<JetFinder>,
        },
        {
            .name = "dijet_network",
            .stage = 1,
            .doc = "A network's score for two jets that are back to back.",
            .columns = "score",
            .start_boards = calorimeter_boards,
            .batch = batch_size,
            .set_up = set_up<Tagger>,
            .run = run<Tagger>,
        },
    };
    return kestrel_main(algorithms, std::size(algorithms));
}
