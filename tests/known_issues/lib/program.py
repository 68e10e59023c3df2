"""Builds a C program against the libonecopy.so that lies beside the binary, and runs it."""

from kit import *

HERE = os.path.dirname(os.path.abspath(__file__))


def build(source: str, link: bool = True) -> str:
    open("program.c", "w").write(source)
    beside = os.path.dirname(BIN)
    library = [f"-L{beside}", f"-Wl,-rpath,{beside}", "-lonecopy"] if link else ["-ldl"]
    subprocess.run(
        [
            "cc",
            "-O1",
            "-g",
            "-D_GNU_SOURCE",
            f"-I{HERE}/../../../crates/capi/include",
            "program.c",
            "-o",
            "program",
            "-pthread",
            *library,
        ],
        check=True,
    )
    return DIR + "/program"


def small_cluster(poll: str = "0s", threads: int = 1):
    """Three coordinators and three servers that leave the processors to the program."""
    init()
    text = "".join(line for line in open("cluster.toml") if not line.startswith(("poll =", "threads =")))
    open("cluster.toml", "w").write(f'poll = "{poll}"\nthreads = {threads}\n' + text)
    return boot()


def run(*command, seconds: int = 60):
    """Gives the exit status, which is None after the time is up, and all that was printed."""
    try:
        done = subprocess.run(
            list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=seconds
        )
        return done.returncode, done.stdout.decode(errors="replace").strip()
    except subprocess.TimeoutExpired as late:
        return None, (late.stdout or b"").decode(errors="replace").strip()
