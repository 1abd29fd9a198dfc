// model_alone MODEL BATCH IMAGES runs the model outside Kestrel, on random images. It prints a checksum of the scores, with
// which two machines can be compared, and the processor time for each image.
#include <bit>
#include <cstdio>
#include <ctime>
#include <random>
#include <string>

#include "network.h"

int main(int argc, char **argv) {
    if (argc != 4) {
        std::fputs("usage: model_alone MODEL BATCH IMAGES\n", stderr);
        return 2;
    }
    Network network(argv[1]);
    std::vector<Image> batch(std::stoul(argv[2]));
    std::minstd_rand random;
    uint32_t checksum = 0;
    std::clock_t used = 0;
    size_t done = 0;
    for (; done < std::stoul(argv[3]); done += batch.size()) {
        for (Image &image : batch) {
            for (float &cell : image) cell = random() % 8 == 0 ? random() % (brightest_cell + 1) : 0;
        }
        const std::clock_t began = std::clock();
        const std::vector<float> scores = network.scores(batch);
        used += std::clock() - began;
        for (float score : scores) checksum = 31 * checksum + std::bit_cast<uint32_t>(score);
    }
    std::printf("checksum %08x, %.1f microseconds for each image\n", checksum, 1e6 * used / CLOCKS_PER_SEC / done);
}
