"""Writes a network that scores a calorimeter image for two jets that are back to back: make_model.py FILE

The weights come from a formula, so the example needs no training data. A trained network would have the same form.

The network gives the same bits on every processor and for every size of batch, because none of its arithmetic is ever
rounded. Its inputs, weights and activations are whole numbers, and every sum stays below 2**24, up to which a 32-bit
float holds whole numbers exactly. So the order in which a library adds the terms cannot matter.
"""

import sys
from typing import TypeAlias

import numpy as np
import numpy.typing as npt
import onnx
from onnx import helper, numpy_helper

PHI_CELLS, Z_CELLS = 32, 16
BRIGHTEST = 255  # the largest input or activation
SCALE = 32  # the weight that stands for 1; a power of two, so that dividing by it is exact
JET_WIDTHS = [0.5, 0.8, 1.1, 1.5]  # in cells

Array: TypeAlias = npt.NDArray[np.float64]


def bell(distances: Array, width: float) -> Array:
    return np.exp(-0.5 * (distances / width) ** 2)


def layers() -> list[tuple[Array, int]]:
    """Returns each layer's weights and threshold."""
    phi, z = np.divmod(np.arange(PHI_CELLS * Z_CELLS, dtype=np.float64), Z_CELLS)
    phi_apart = np.abs((phi[:, None] - phi + PHI_CELLS / 2) % PHI_CELLS - PHI_CELLS / 2)
    apart = np.hypot(phi_apart, z[:, None] - z)
    jets = np.hstack([bell(apart, width) for width in JET_WIDTHS])
    # A unit of the second layer adds its own jet to the jets on the opposite side.
    opposite = np.tile(bell(PHI_CELLS / 2 - phi_apart, 1), (len(JET_WIDTHS), len(JET_WIDTHS)))
    pairs = np.eye(len(opposite)) / 2 + opposite / SCALE
    return [(jets, 60), (pairs, 30)]


def network() -> onnx.ModelProto:
    nodes: list[onnx.NodeProto] = []
    constants: list[onnx.TensorProto] = []

    def apply(operator: str, source: str, *arguments: Array | float) -> str:
        names = [f"constant{len(constants) + i}" for i in range(len(arguments))]
        for name, value in zip(names, arguments, strict=True):
            constants.append(numpy_helper.from_array(np.asarray(value, dtype=np.float32), name))
        nodes.append(helper.make_node(operator, [source, *names], [f"step{len(nodes)}"]))
        return str(nodes[-1].output[0])

    values = "images"
    for weights, threshold in layers():
        whole = np.round(SCALE * weights)
        if BRIGHTEST * np.abs(whole).sum(axis=0).max() >= 2**24:
            raise ValueError("a sum could be rounded")
        sums = apply("Add", apply("MatMul", values, whole), np.full(whole.shape[1], -float(SCALE * threshold)))
        values = apply("Clip", apply("Floor", apply("Mul", sums, 1 / SCALE)), 0, BRIGHTEST)
    apply("MatMul", values, np.ones((whole.shape[1], 1)))
    nodes[-1].output[0] = "scores"
    images = helper.make_tensor_value_info("images", onnx.TensorProto.FLOAT, ["batch", PHI_CELLS * Z_CELLS])
    scores = helper.make_tensor_value_info("scores", onnx.TensorProto.FLOAT, ["batch", 1])
    graph = helper.make_graph(nodes, "dijet", [images], [scores], constants)
    return helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)])


if __name__ == "__main__":
    onnx.save(network(), sys.argv[1])
