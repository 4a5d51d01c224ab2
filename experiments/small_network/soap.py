"""SOAP (Vyas et al., 2024): Adam in the eigenbases of each layer's row and column gradient covariances.

A layer's bias is one more column of its matrix, so the inputs' means are whitened too. That stands in for batch
normalisation, which the pruned weights lack and which would double the element-wise work of a step.
"""

import torch
from torch import nn

MOMENTUM = 0.9
SECOND_MOMENT_DECAY = 0.99
BASIS_INTERVAL = 25  # steps between two updates of a layer's eigenbases
WEIGHT_DECAY = 0.08
REFERENCE_INPUT_COUNT = 100  # of a layer that gets the nominal rate


def join_matrix(weight, bias):
    return torch.cat([weight.permute(0, 2, 3, 1).flatten(1), bias[:, None]], 1)


class LayerState:
    def __init__(self, layer):
        self.layer = layer
        matrix = join_matrix(layer.weight, layer.bias).detach()
        self.gain = (REFERENCE_INPUT_COUNT / matrix.shape[1]) ** 0.5
        self.momentum, self.variances = torch.zeros_like(matrix), torch.zeros_like(matrix)
        self.bases = [torch.eye(size, device=matrix.device) for size in matrix.shape]
        self.covariances = [torch.zeros_like(basis) for basis in self.bases]

    def update_bases(self, is_first):
        for axis, covariance in enumerate(self.covariances):
            if is_first:
                self.bases[axis] = torch.linalg.eigh(covariance.double())[1].flip(1).float()
                continue
            products = covariance @ self.bases[axis]  # one step of a subspace iteration
            order = (self.bases[axis] * products).sum(0).argsort(descending=True)
            self.variances.copy_(self.variances.index_select(axis, order))
            self.bases[axis].copy_(torch.linalg.qr(products[:, order])[0])

    def apply_gradient(self, rate, step_count, is_basis_due):
        weight, bias = self.layer.weight, self.layer.bias
        gradient = join_matrix(weight.grad, bias.grad)
        for covariance, matrix in zip(self.covariances, (gradient, gradient.T), strict=True):
            covariance.addmm_(matrix, matrix.T, beta=SECOND_MOMENT_DECAY)
        if self.layer.groups == 1 and (step_count == 1 or is_basis_due):
            self.update_bases(step_count == 1)
        self.momentum.lerp_(gradient, 1 - MOMENTUM)
        left, right = self.bases
        rotated, momentum = left.T @ torch.stack([gradient, self.momentum]) @ right
        self.variances.lerp_(rotated.square(), 1 - SECOND_MOMENT_DECAY)
        deviations = (self.variances / (1 - SECOND_MOMENT_DECAY**step_count)).sqrt()
        update = left @ (momentum / (deviations + 1e-6)).clamp(-2, 2) @ right.T * (rate * self.gain)
        channels_last = weight.permute(0, 2, 3, 1)
        channels_last.mul_(1 - rate * WEIGHT_DECAY).sub_(update[:, :-1].view_as(channels_last))
        bias.sub_(update[:, -1])


class Soap:
    def __init__(self, network):
        self.states = [LayerState(module) for module in network.modules() if isinstance(module, nn.Conv2d)]
        self.step_count = 0

    @torch.no_grad()
    def apply_gradients(self, rate):
        self.step_count += 1
        for index, state in enumerate(self.states):
            state.apply_gradient(rate, self.step_count, (self.step_count + index) % BASIS_INTERVAL == 0)
