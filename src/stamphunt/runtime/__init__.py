"""What every node process is given: context, disk and metrics."""
