// Login, routing and the refresh loop. The URL's fragment is empty, job=ID or token=LOGIN_TOKEN.
import { ClusterPage } from "./cluster_page.js";
import { createElement } from "./elements.js";
import { formatClock } from "./format.js";
import { JobPage } from "./job_page.js";

const refreshMilliseconds = 1000;
const requestTimeoutMilliseconds = 4000;
const sessionKey = "gang-session";

const main = document.querySelector("main");
const errorBanner = document.getElementById("error");
let page;
let timer;
// A reply is dropped if a later refresh has begun.
let refreshCount = 0;

async function sendRequest(method, path, token) {
  const response = await fetch(path, { method, headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(requestTimeoutMilliseconds) })
    .catch(() => { throw new Error("gang dashboard does not answer. The figures are old; this page keeps trying."); });
  if (response.status === 401) throw new Error("Open the newest URL that gang dashboard printed. Each one works once.");
  if (response.status === 502) throw new Error(`${(await response.text()).trim()}. This page keeps trying.`);
  if (!response.ok) throw new Error(await response.text());
  return response;
}

function setTitle(title) {
  document.title = title ? `${title} – gang` : "gang";
  document.getElementById("title").textContent = title;
}

function showReply(reply) {
  if (!page.elements[0].isConnected) main.replaceChildren(...page.elements);
  page.update(reply);
  setTitle(page.getTitle());
  document.getElementById("connection").textContent = `${reply.user}, updated ${formatClock(reply.time_milliseconds)}`;
}

async function refreshPage() {
  clearTimeout(timer);
  const number = ++refreshCount;
  let message = "";
  try {
    const reply = await (await sendRequest("GET", page.getRequestPath(), localStorage.getItem(sessionKey))).json();
    if (number === refreshCount) showReply(reply);
  } catch (error) {
    message = error.message;
  }
  if (number !== refreshCount) return;
  if (!page.elements[0].isConnected) main.replaceChildren();
  Object.assign(errorBanner, { textContent: message, hidden: !message });
  if (!document.hidden) timer = setTimeout(refreshPage, refreshMilliseconds);
}

async function openPage() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (parameters.has("token")) {
    history.replaceState(null, "", location.pathname);
    // After a refused login the browser may still have a session. If not, the refresh reports it.
    await sendRequest("POST", "api/session", parameters.get("token"))
      .then(async (response) => localStorage.setItem(sessionKey, await response.text()), () => {});
  }
  page = parameters.has("job") ? new JobPage(parameters.get("job"), refreshPage) : new ClusterPage();
  document.getElementById("tooltip").hidden = true;
  setTitle("");
  main.replaceChildren(createElement("p.muted", {}, "Loading…"));
  await refreshPage();
}

addEventListener("hashchange", openPage);
document.addEventListener("visibilitychange", () => page && refreshPage());
await openPage();
