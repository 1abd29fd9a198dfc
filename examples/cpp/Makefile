# Builds the release in $(OUT)/release. ONNX is a conda environment with the packages onnxruntime-cpp and onnx.
ONNX ?= $(CONDA_PREFIX)
OUT ?= build

# The program must give the same bits on every machine of the farm. So it is built without -march=native and -ffast-math,
# and the compiler may not fuse a multiplication with an addition.
CXXFLAGS = -std=c++20 -O2 -Wall -ffp-contract=off -I../../include -isystem $(ONNX)/include/onnxruntime/core/session
LDLIBS = -L$(ONNX)/lib -Wl,-rpath,$(ONNX)/lib -lonnxruntime

all: $(OUT)/release/trigger $(OUT)/release/dijet.onnx $(OUT)/release/release.yaml $(OUT)/model_alone

$(OUT)/release/trigger: trigger.cpp network.h ../../include/kestrel.h | $(OUT)/release
	$(CXX) $(CXXFLAGS) -o $@ $< $(LDLIBS)

$(OUT)/release/dijet.onnx: make_model.py | $(OUT)/release
	$(ONNX)/bin/python $< $@

$(OUT)/release/release.yaml: release.yaml | $(OUT)/release
	cp $< $@

$(OUT)/model_alone: model_alone.cpp network.h | $(OUT)/release
	$(CXX) $(CXXFLAGS) -o $@ $< $(LDLIBS)

$(OUT)/release:
	mkdir -p $@
