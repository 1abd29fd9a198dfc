// Network runs the model of make_model.py in ONNX Runtime. It knows nothing of Kestrel.
#pragma once

#include <onnxruntime_cxx_api.h>

#include <array>
#include <vector>

// An image has the calorimeters' energy in cells of azimuth and of position along the beam.
constexpr int phi_cells = 32, z_cells = 16;
using Image = std::array<float, phi_cells * z_cells>;

// A cell holds a whole number up to this. make_model.py explains why.
constexpr int brightest_cell = 255;

// The model is several times faster on this many images at once than on one.
constexpr int batch_size = 64;

class Network {
public:
    explicit Network(const char *model_path) : session_(environment_, model_path, one_thread()) {}

    std::vector<float> scores(std::vector<Image> &images) {
        const int64_t shape[] = {static_cast<int64_t>(images.size()), phi_cells * z_cells};
        const auto memory = Ort::MemoryInfo::CreateCpu(OrtArenaAllocator, OrtMemTypeDefault);
        const auto input = Ort::Value::CreateTensor(memory, images[0].data(), shape[0] * shape[1], shape, 2);
        const char *input_name = "images", *output_name = "scores";
        const auto outputs = session_.Run(Ort::RunOptions{nullptr}, &input_name, &input, 1, &output_name, 1);
        const float *first = outputs[0].GetTensorData<float>();
        return {first, first + images.size()};
    }

private:
    // Kestrel already runs a worker on each core. A program without threads is also set up only once on each node.
    static Ort::SessionOptions one_thread() {
        Ort::SessionOptions options;
        options.SetIntraOpNumThreads(1);
        return options;
    }

    Ort::Env environment_{ORT_LOGGING_LEVEL_ERROR};
    Ort::Session session_;
};
