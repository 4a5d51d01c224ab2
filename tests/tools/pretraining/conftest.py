import pytest

from dpsplit.tools.pretraining import training


@pytest.fixture(autouse=True)
def estimate_basis_on_few_samples(monkeypatch):
    monkeypatch.setattr(training, "BASIS_SAMPLE_COUNT", 3)
