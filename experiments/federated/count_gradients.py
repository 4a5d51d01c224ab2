"""A round whose last coordinate counts its nonzero updates, with the production mechanism (journal/bugs/bug-518-*).

The round aborts if the count is three deviations below 200, so that about 0.1% of the valid rounds of 200 abort.
"""

import numpy as np

from dpsplit.privacy.update_mechanism import FULL_SIGMA_STEPS, MIN_CONTRIBUTOR_COUNT, UpdateMechanism

TRIAL_COUNT = 10_000

for weight in (0.3, 0.7):
    print(f"the count has {weight} clip norms, and the gradient keeps {(1 - weight**2) ** 0.5:.0%}")
    for noise_multiplier in (8**0.5, 8, 16, 64):
        mechanism = UpdateMechanism(
            clip_norm=1, noise_multiplier=noise_multiplier, planned_count=200, value_count=TRIAL_COUNT
        )
        count_steps = int(weight * mechanism.clip_steps)
        deviation, rates = 2**0.5 * FULL_SIGMA_STEPS / count_steps, []
        for gradient_count in (0, 100, 150, 199, 200):  # Each coordinate is one trial.
            steps = sum(
                mechanism.add_noise_share(np.full(TRIAL_COUNT, count_steps * (index < gradient_count)))
                for index in range(200)
            )
            steps += mechanism.sample_dropout_noise(contributor_count=200) + mechanism.sample_full_noise()
            rates.append(f"{np.mean(steps / count_steps < MIN_CONTRIBUTOR_COUNT - 3 * deviation):.1%}")
        print(
            f"z = {noise_multiplier:.2f}, deviation {deviation:.0f}: aborts with 0, 100, 150, 199, 200 gradients:",
            *rates,
        )
