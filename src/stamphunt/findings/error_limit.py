"""`verdict.max_error_fraction`, for blocks and for scripted files."""

MIN_ERROR_SAMPLE_SIZE = 500


def compute_max_error_count(
    max_fraction: float, sample_size: int, total_count: int, request_size: int = 1
) -> float:
    """Return how many of the `sample_size` operations outside faults may fail.

    Dense faults may leave so few of `total_count` operations that one failed request of
    `request_size` operations exceeds `max_fraction`. A small sample therefore has the limit of
    MIN_ERROR_SAMPLE_SIZE operations, unless several requests and most of the sample have failed.
    """
    small_sample_limit = min(
        max_fraction * min(total_count, MIN_ERROR_SAMPLE_SIZE), max(request_size, sample_size / 2)
    )
    return max(max_fraction * sample_size, small_sample_limit)
