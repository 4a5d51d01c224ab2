"""From an operator's description of a device's use to its budgets."""

import functools
import math

import pydantic
from pydantic import Field

from dpsplit.accountant.ledger import BudgetPlan, Usage
from dpsplit.common.errors import InvalidInputError
from dpsplit.configuration.deployment import Configuration
from dpsplit.configuration.privacy import MAX_FPS, FleetSettings, PrivacySettings
from dpsplit.configuration.settings import Settings, describe_validation_error
from dpsplit.privacy.accounting import COST_PER_EPSILON, COST_PER_RHO
from dpsplit.privacy.guarantees import compute_default_budget
from dpsplit.privacy.profiles import DEFAULT_TRAINING_BUDGET, Profile, ProfileName
from dpsplit.protocol.budget_messages import MAX_GRANT_S

FEATURE_RHO_MESSAGE = (
    "feature budgets are no longer in rho, and no value converts to epsilon; give the total with --feature-epsilon, "
    "or in the column feature_epsilon (a release costs 8 to 64), and run `dpsplit budget open` for a camera that an "
    "earlier release enrolled"
)
MIN_PLANNED_FPS, MIN_HOURS_PER_DAY = 1e-6, 1e-6  # a forecast divides by their product
_MAX_RHO, _MAX_EPSILON = 1e12, 1e15
# A run forfeits its unspent grant when it ends. A bus is switched off for its break, and at the end of its day.
_PLANNED_RESTARTS_PER_DAY = 2


class BudgetOptions(Settings):
    """The options of a command, or the columns of a CSV row. A missing value is the configuration's."""

    profile: ProfileName | None = None
    fps: float | None = Field(default=None, ge=MIN_PLANNED_FPS, le=MAX_FPS)
    hours_per_day: float | None = Field(default=None, ge=MIN_HOURS_PER_DAY, le=24)
    lifetime_years: float | None = Field(default=None, gt=0, le=50)
    feature_epsilon: float | None = Field(default=None, ge=0, le=_MAX_EPSILON)
    training_rho: float | None = Field(default=None, ge=0, le=_MAX_RHO)

    @property
    def changes_usage(self) -> bool:
        return bool(self.profile or self.fps or self.hours_per_day)

    def apply_defaults(self, defaults: "BudgetOptions") -> "BudgetOptions":
        return defaults.model_copy(update=self.model_dump(exclude_none=True))

    def build_fleet_settings(self, defaults: FleetSettings) -> FleetSettings:
        return defaults.model_copy(update=self.model_dump(include=set(FleetSettings.model_fields), exclude_none=True))

    def build_profile(self, defaults: PrivacySettings) -> Profile:
        return get_cached_profile(defaults, self.profile or defaults.profile)

    def build_plan(self, privacy: PrivacySettings, fleet: FleetSettings) -> BudgetPlan:
        """By default, a camera can spend at its rate for its planned lifetime."""
        fleet = self.build_fleet_settings(fleet)
        usage = Usage(
            self.profile or privacy.profile, fleet.fps, fleet.frames_per_day, self.feature_epsilon is not None
        )
        default_budget = compute_planned_budget(privacy, usage, fleet.planned_frame_count)
        return BudgetPlan(
            feature_budget=convert_to_cost(self.feature_epsilon, COST_PER_EPSILON, default_budget),
            training_budget=convert_to_cost(self.training_rho, COST_PER_RHO, DEFAULT_TRAINING_BUDGET),
            planned_frame_count=fleet.planned_frame_count,
            usage=usage,
        )


def parse_budget_options(*values: str | float | None) -> BudgetOptions:
    """Validate one value for each field of `BudgetOptions`, in their order."""
    try:
        return BudgetOptions.model_validate(dict(zip(BudgetOptions.model_fields, values, strict=True)))
    except pydantic.ValidationError as error:
        raise InvalidInputError(describe_validation_error(error)) from error


def build_plans(configuration: Configuration, options_by_device: dict[str, BudgetOptions]) -> dict[str, BudgetPlan]:
    build_plan = functools.cache(lambda options: options.build_plan(configuration.privacy, configuration.fleet))
    return {device_id: build_plan(options) for device_id, options in options_by_device.items()}


def compute_planned_budget(privacy: PrivacySettings, usage: Usage, frame_count: int) -> int:
    """Return the budget for `frame_count` frames at the profile's rate, and for the grants that restarts forfeit."""
    profile = get_cached_profile(privacy, usage.profile)
    fps = usage.fps or usage.frames_per_day / 86400  # the lowest that fits, which has the smallest forfeits
    forfeited_fraction = min(1, _PLANNED_RESTARTS_PER_DAY * MAX_GRANT_S * fps / usage.frames_per_day)
    forfeited_budget = profile.cap * math.floor(frame_count * forfeited_fraction)
    return compute_default_budget(profile, fps=fps, frame_count=frame_count) + forfeited_budget


@functools.cache
def get_cached_profile(settings: PrivacySettings, name: str) -> Profile:
    """Return the profile `name` with the token bucket of `settings`."""
    return settings.model_copy(update={"profile": name}).build_profile()


def convert_to_cost(value: float | None, cost_per_unit: int, default_cost: int) -> int:
    return default_cost if value is None else round(value * cost_per_unit)
