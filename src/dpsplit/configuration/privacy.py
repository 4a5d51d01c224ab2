"""The `[privacy]` and `[fleet]` tables."""

from typing import Annotated

from pydantic import Field

from dpsplit.configuration.settings import Keyword, Settings
from dpsplit.privacy import profiles

MAX_FPS = 60
DAYS_PER_YEAR = 365


class PrivacySettings(Settings):
    profile: Annotated[profiles.ProfileName, Keyword] = profiles.DEFAULT_PROFILE_NAME
    rate_fraction: float = Field(default=profiles.DEFAULT_RATE_FRACTION, ge=1 / 8, le=1)
    burst_frame_count: int = Field(default=profiles.DEFAULT_BURST_FRAME_COUNT, ge=0, le=10_000)

    def build_profile(self) -> profiles.Profile:
        return profiles.get_profile(
            self.profile,
            rate_fraction=self.rate_fraction,
            burst_frame_count=self.burst_frame_count,
        )


class FleetSettings(Settings):
    fps: float = Field(default=15, gt=0, le=MAX_FPS)
    lifetime_years: float = Field(default=5, gt=0, le=50)
    hours_per_day: float = Field(default=24, gt=0, le=24)

    @property
    def frames_per_day(self) -> float:
        return self.fps * 3600 * self.hours_per_day

    @property
    def planned_frame_count(self) -> int:
        return round(self.frames_per_day * DAYS_PER_YEAR * self.lifetime_years)
