import mmap, os, shutil, time
from pathlib import Path

os.chdir(os.environ["HOME"])
shutil.rmtree(".cache/removed")
os.remove(".cache/recreated/old")
os.remove("deleted")
os.mkdir("plots")
for name in ".cache/recreated/new", ".config/tool/settings", "plots/level":
    Path(name).write_text("job\n")
appended, read, mapped, unlinked = open("appended", "a", 1), open("read", "rb", 0), open("mapped", "r+b", 0), open("unlinked", "w+b", 0)
os.remove("unlinked")
unlinked.truncate(4)
mappings = [mmap.mmap(file.fileno(), 4) for file in (mapped, unlinked)]
appended.write("before\n")
prefix, identity = read.read(2), os.stat("plots/level").st_ino
os.chdir(".config/tool")
print("ready", flush=True)
while not os.path.exists(os.environ["GATE_DIRECTORY"] + "/finish"):
    time.sleep(0.05)
settings = Path("settings").read_text()
os.chdir("../..")
appended.write("after\n")
for mapping in mappings:
    mapping[:] = b"maps"
contents = [Path(name).read_text() for name in ("appended", "mapped", "plots/level", "data/grid")]
words = [settings, *contents, (prefix + read.read()).decode(), unlinked.read().decode(), *os.listdir(".cache"), *os.listdir(".cache/recreated")]
print("result:", *" ".join(words).split(), os.path.exists("deleted"), os.path.exists(".ssh/key"), os.stat("plots/level").st_ino == identity)
