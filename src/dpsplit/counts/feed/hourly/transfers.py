"""Files of hourly sums as messages, in which they pass to another feed service, through a backup, or to a planner."""

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.common.files import create_service_directory, inherit_directory_owner, write_file_atomically
from dpsplit.counts.feed.hourly import files
from dpsplit.counts.feed.hourly.files import HourlyDirectory
from dpsplit.protocol.sum_messages import HourlyContent, HourlyListing


def list_contents(directory: HourlyDirectory) -> list[HourlyListing]:
    return [
        HourlyListing(
            file.path.name,
            file.metadata.partition,
            {hour: version.report_count for hour, version in file.metadata.versions.items()},
        )
        for file in directory.find_files().values()
    ]


def read_content(directory: HourlyDirectory, name: str) -> HourlyContent:
    """Return the latest file of the day and shard of `name`, verified."""
    key = files.parse_name(name)
    if key is None:
        raise InvalidInputError(f"{name[:80]!r} is no name of a file of hourly sums")
    file = directory.find_files(range(key.day, key.day + 1), [key.shard]).get(key)
    if file is None or not directory.verify_file(file):
        raise UnavailableError(f"the hourly sums {name} have expired, or are damaged")
    return HourlyContent(file.path.name, file.path.read_bytes())


def receive_content(directory: HourlyDirectory, item: HourlyContent) -> None:
    """Verify a file, and store it for the writer to merge. That lowers no sum, and repeating it changes nothing."""
    key, metadata = files.check_content(item.name, item.content)
    if not files.has_all_cameras(metadata.partition, directory.partition, key.shard):
        raise InvalidInputError(
            f"{item.name} is of partition {metadata.partition}, which lacks cameras of partition {directory.partition}"
        )
    incoming_path = directory.path / files.INCOMING_DIRECTORY_NAME
    for path in directory.path, incoming_path:
        create_service_directory(path)
    write_file_atomically(incoming_path / item.name, item.content)
    inherit_directory_owner(incoming_path / item.name)
