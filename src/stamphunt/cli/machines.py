"""`stamphunt node`, `launch` and `credentials`. Each imports only what it needs."""

from argparse import Namespace

from stamphunt.cli.output import print_json, print_lines


def start_node(arguments: Namespace) -> int:
    from stamphunt.deployment.node import run_node

    run_node(
        arguments.cluster,
        arguments.name,
        arguments.host_config,
        arguments.stop_on_end_of_input,
        arguments.launched,
    )
    return 0


def launch_cluster(arguments: Namespace) -> int:
    from stamphunt.deployment.launcher import launch_nodes

    launch_nodes(arguments.cluster)
    return 0


def create_credentials(arguments: Namespace) -> int:
    from stamphunt.deployment.cluster_file import generate_credentials

    directory = generate_credentials(arguments.cluster)
    if arguments.json:
        print_json({"directory": str(directory)})
    else:
        print_lines([f"Created {directory}. Copy it to every machine, and keep it secret."])
    return 0
