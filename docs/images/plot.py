"""Draws wait.svg from the first table of docs/performance.md. Run it after each change to that table."""

import math
import re
from pathlib import Path

HERE = Path(__file__).parent
LEFT, RIGHT, TOP, BOTTOM = 60, 590, 40, 330
RATE_STEP = 5_000
FONT = 'font-family="Helvetica, Arial, sans-serif" font-size="13" fill="#4a5566"'
# A column's heading, and its line's colour and dashes.
LINES = {
    "p99": ("#c2410c", "none"),
    "Median": ("#2f62b8", "none"),
    "A bare chain's p99": ("#4a5566", "none"),
    "Target p99": ("#2f8a55", "6 4"),
}


def read_columns() -> dict[str, list[tuple[float, float]]]:
    """Each line's rates, and its waits in seconds. A cell that does not begin with a number is left out."""
    page = (HERE.parent / "performance.md").read_text()
    table = next(block for block in page.split("\n\n") if block.startswith("|"))
    headings, _, *rows = ([cell.strip(" *") for cell in line.split("|")[1:-1]] for line in table.splitlines())
    numbers = [[re.match(r"[\d.]+", cell.replace(",", "")) for cell in row] for row in rows]
    pairs = {name: [(row[0], row[headings.index(name)]) for row in numbers] for name in LINES}
    return {name: [(float(x[0]), float(y[0])) for x, y in pairs[name] if x and y] for name in LINES}


def draw(columns: dict[str, list[tuple[float, float]]]) -> str:
    rates, waits = zip(*(point for points in columns.values() for point in points), strict=True)
    wait_step = 0.5 * math.ceil(max(waits) / 4)
    across, up = math.ceil(max(rates) / RATE_STEP), math.ceil(max(waits) / wait_step)

    def place(rate: float, wait: float) -> tuple[int, int]:
        x = LEFT + (RIGHT - LEFT) * rate / (across * RATE_STEP)
        return round(x), round(BOTTOM - (BOTTOM - TOP) * wait / (up * wait_step))

    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 780 380" {FONT}>',
        '<rect width="780" height="380" fill="#fff"/>',
        f'<text x="{LEFT}" y="22" font-weight="600">The wait for a verified receipt, among 1,200 validators</text>',
        f'<text x="{(LEFT + RIGHT) // 2}" y="372" text-anchor="middle">Transfers a second</text>',
    ]
    for step in range(up + 1):
        _, y = place(0, step * wait_step)
        parts.append(f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#dde3ec"/>')
        parts.append(f'<text x="{LEFT - 8}" y="{y + 4}" text-anchor="end">{step * wait_step:g} s</text>')
    for step in range(across + 1):
        x, _ = place(step * RATE_STEP, 0)
        parts.append(f'<text x="{x}" y="{BOTTOM + 20}" text-anchor="middle">{step * RATE_STEP:,}</text>')
    for row, (name, (colour, dashes)) in enumerate(LINES.items()):
        points = [place(*point) for point in columns[name]]
        stroke = f'fill="none" stroke="{colour}" stroke-width="2" stroke-dasharray="{dashes}"'
        parts.append(f'<polyline points="{" ".join(f"{x},{y}" for x, y in points)}" {stroke}/>')
        parts += [f'<circle cx="{x}" cy="{y}" r="3.5" fill="{colour}"/>' for x, y in points]
        parts.append(f'<path d="M{RIGHT + 22} {TOP + 24 * row}h28" {stroke}/>')
        parts.append(f'<text x="{RIGHT + 58}" y="{TOP + 24 * row + 4}">{name}</text>')
    return "\n".join([*parts, "</svg>\n"])


if __name__ == "__main__":
    (HERE / "wait.svg").write_text(draw(read_columns()))
