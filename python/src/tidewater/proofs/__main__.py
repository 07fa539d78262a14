"""`python -m tidewater.proofs STATEMENT DEPLOYMENT` prints a statement's report as JSON."""

import sys
from pathlib import Path

from ..errors import FalseAnswer
from . import verify_statement

STATUS = {"backed": 0, "deficit": 1, "unproven": 1, "unbacked": 3}


def main(arguments: list[str]) -> int:
    try:
        statement, deployment = arguments
        report = verify_statement(Path(statement).read_bytes(), deployment)
    except FalseAnswer as error:
        print(f"the statement is not genuine: {error}", file=sys.stderr)
        return 3
    except (OSError, ValueError) as error:
        print(__doc__ if len(arguments) != 2 else error, file=sys.stderr)
        return 2
    print(report.model_dump_json(indent=2))
    return STATUS[report.verdict]


sys.exit(main(sys.argv[1:]))
