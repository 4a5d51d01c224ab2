"""Programs beside a deployment: simulation, audits, approval, evaluation and pretraining."""
