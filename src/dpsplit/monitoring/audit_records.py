"""The identification rates that audits have measured. Each applies only to one network's weights and one profile."""

import codecs
import importlib.resources
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import read_bounded_file
from dpsplit.detector.model import Model
from dpsplit.detector.spec import NetworkName
from dpsplit.privacy.profiles import ProfileName

_MAX_FILE_BYTES = 2**24
# Of the range between chance and certainty. A control below it shows that the attack could not have found a leak.
_MIN_CONTROL_GAIN = 0.1
RATE_COLUMNS = ("The attacker has", "Subject", "Footage", "Guessing", "In 10 s", "In a long stay")
ATTACKER_DESCRIPTIONS = {
    "trained": "No video",
    "door": "No video, faces at a door",
    "path": "The subject's path",
    "blurred_copy": "A blurred copy of the video",
    "exact_video": "The video",
    "estimated_warp": "The video, and the camera's earlier releases",
    "known_secret": "The video, and the camera's secret",
}

_Fraction = Annotated[float, Meta(ge=0, le=1)]
_Subject = Literal["face", "plate"]
_Attacker = Literal["door", "path", "blurred_copy", "exact_video", "estimated_warp", "known_secret"]


class Rate(Struct, array_like=True):
    """How often an attacker has identified a face, or one character of a plate, in 10 s and in a long stay."""

    attacker: str  # a key of ATTACKER_DESCRIPTIONS
    subject: _Subject
    footage: str
    chance_rate: _Fraction
    rate: _Fraction
    long_rate: _Fraction | None = None


class AuditRecord(Struct, forbid_unknown_fields=True):
    network_digest: str  # of `Model.select_network`, in hexadecimal
    network: NetworkName
    profile: ProfileName
    description: str
    rates: list[Rate]


class _InformedRow(Struct):
    subject: _Subject
    chance_rate: _Fraction
    rate: _Fraction
    control_rate: _Fraction
    long_rate: _Fraction | None = None


class _TrainedRow(Struct):
    face_identification_rate: _Fraction
    plate_character_rate: _Fraction


class _ChanceRates(Struct):
    face: _Fraction
    plate: _Fraction


class _AuditOutput(Struct):
    """A part of what `dpsplit audit --json` prints."""

    network_digest: str
    network: NetworkName
    profile: ProfileName
    software_version: str
    stride: int
    duration_s: float
    has_real_faces: bool
    has_real_footage: bool
    chance_rates: _ChanceRates
    training_count: int
    trial_count: int
    released: _TrainedRow
    attackers: dict[_Attacker, dict[str, _InformedRow]]


def is_control_effective(control_rate: float, chance_rate: float) -> bool:
    return control_rate >= chance_rate + _MIN_CONTROL_GAIN * (1 - chance_rate)


def load_packaged_records() -> list[AuditRecord]:
    content = (importlib.resources.files(__package__) / "packaged_audits.toml").read_bytes()
    return msgspec.toml.decode(content, type=dict[str, list[AuditRecord]])["audits"]


def read_audit_file(path: Path) -> AuditRecord:
    """Read the output of `dpsplit audit --json`. A scenario whose control has failed shows nothing, and is omitted."""
    try:
        content = read_bounded_file(path, _MAX_FILE_BYTES)
        output = msgspec.json.decode(content.removeprefix(codecs.BOM_UTF8), type=_AuditOutput)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"--audit {path}: expected the output of `dpsplit audit --json`: {error}") from error
    rates = _list_rates(output)
    description = (
        f"{path.name}, by dpsplit {output.software_version}: {'real' if output.has_real_faces else 'synthetic'} faces "
        f"in {'real' if output.has_real_footage else 'synthetic'} footage, in clips of {output.duration_s:g} s, with "
        f"the network on one frame in {output.stride}. The attacker without video was trained on "
        f"{output.training_count:,} synthetic appearances, and scored on {output.trial_count:,}."
    )
    if not output.has_real_faces:
        description += " Synthetic faces leak less than real ones."
    return AuditRecord(output.network_digest, output.network, output.profile, description, rates)


def _list_rates(output: _AuditOutput) -> list[Rate]:
    released = output.released
    rates = [
        Rate("trained", "face", "synthetic", output.chance_rates.face, released.face_identification_rate),
        Rate("trained", "plate", "synthetic", output.chance_rates.plate, released.plate_character_rate),
    ]
    for attacker, rows in output.attackers.items():
        controls = rows if attacker == "door" else output.attackers.get("known_secret", {})
        for footage, row in rows.items():
            control = controls.get(footage)
            if control and is_control_effective(control.control_rate, control.chance_rate):
                rates.append(Rate(attacker, row.subject, footage, row.chance_rate, row.rate, row.long_rate))
    return rates


def match_records(model: Model, profiles: Iterable[str], own_records: Sequence[AuditRecord]) -> list[dict[str, Any]]:
    """Return, for each network of `model` and each profile, the records of exactly those, which may be none.

    Raise InvalidInputError if one of `own_records` is for other weights or for another profile.
    """
    digests = {name: model.select_network(name).digest.hex() for name in model.network_names}
    profiles = list(dict.fromkeys(profiles))
    for record in own_records:
        if record.network_digest not in digests.values():
            raise InvalidInputError(
                f"--audit: an audit has the network_digest {record.network_digest[:64]}, but the serving model's "
                f"networks have {', '.join(digests.values())}. Audit the file that `dpsplit models export` writes"
            )
        if record.profile not in profiles:
            raise InvalidInputError(
                f"--audit: an audit has the profile {record.profile}, but the cameras have {', '.join(profiles)}"
            )
    records = [*own_records, *load_packaged_records()]
    return [
        {
            "network": network,
            "network_digest": digest,
            "profile": profile,
            "measurements": [
                {"description": record.description, "rates": list(map(msgspec.structs.asdict, record.rates))}
                for record in records
                if (record.network_digest, record.profile) == (digest, profile)
            ],
        }
        for profile in profiles
        for network, digest in digests.items()
    ]


def format_rate(rate: dict[str, Any]) -> list[str]:
    """Return the cells of RATE_COLUMNS."""
    fractions = rate["chance_rate"], rate["rate"], rate["long_rate"]
    return [
        ATTACKER_DESCRIPTIONS[rate["attacker"]],
        rate["subject"],
        rate["footage"],
        *("-" if fraction is None else f"{fraction:.1%}" for fraction in fractions),
    ]
