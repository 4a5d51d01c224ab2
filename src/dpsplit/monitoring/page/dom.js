// Values enter the document as text, never as markup. An update touches only what changed, which keeps selections.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS(SVG_NAMESPACE, tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Selected text keeps its old value until the selection ends. */
export function setText(element, value) {
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && element.textContent && selection.containsNode(element, true);
  if (element.textContent !== String(value) && !isSelected) element.textContent = value;
}

/** Keep one child of `parent` per item, in order. A child lives as long as its key does. */
export function updateChildren(parent, items, getKey, createChild, updateChild) {
  const children = new Map([...parent.children].map((child) => [child.dataset.key, child]));
  const keys = items.map((item, index) => String(getKey(item, index)));
  const keySet = new Set(keys);
  for (const [key, child] of children) if (!keySet.has(key)) child.remove();
  let nextChild = parent.firstElementChild;
  items.forEach((item, index) => {
    const child = children.get(keys[index]) ?? createChild(item);
    child.dataset.key = keys[index];
    if (child === nextChild) nextChild = child.nextElementSibling;
    else parent.insertBefore(child, nextChild);
    updateChild(child, item);
  });
}

/** Show `text` in an error's element, or hide the element if there is none. */
export function showError(element, text) {
  setText(element, text ?? "");
  element.hidden = !text;
  if (text) element.scrollIntoView({ block: "nearest" });
}

/** `notices` are [text, tone] pairs. */
export function updateNotices(parent, notices) {
  const createNotice = ([text, tone]) => createElement("div", { className: `notice ${tone}` }, text);
  updateChildren(parent, [...new Map(notices)], ([text]) => text, createNotice, () => {});
}

/** A column has a `label` and `getText(row)`, and optionally `getLink(row)`, `getTone(row)` and a `className`. */
export function updateTable(table, columns, rows, getKey, emptyText) {
  if (!table.tHead) {
    const headings = columns.map(({ label, className = "" }) => createElement("th", { className }, label));
    table.append(createElement("caption"), createElement("thead", {}, createElement("tr", {}, ...headings)), createElement("tbody"));
  }
  setText(table.caption, emptyText);
  table.caption.hidden = rows.length > 0 || !emptyText;
  table.tHead.hidden = rows.length === 0;
  const createCell = ({ label, getLink, className = "" }) => {
    const cell = createElement("td", { className }, createElement(getLink ? "a" : "span"));
    cell.dataset.label = label;
    return cell;
  };
  updateChildren(table.tBodies[0], rows, getKey, () => createElement("tr", {}, ...columns.map(createCell)), (element, row) => {
    columns.forEach((column, index) => {
      const content = element.cells[index].firstChild;
      const text = column.getText(row);
      setText(content, text ?? "–");
      if (column.getLink) content.href = column.getLink(row);
      if (column.getTone) content.className = text == null ? "" : `badge ${column.getTone(row)}`;
    });
  });
}

/** Fill `main` from a template, and return its elements by their data-part names. */
export function showTemplate(id) {
  const main = document.querySelector("main");
  main.replaceChildren(document.getElementById(id).content.cloneNode(true));
  return Object.fromEntries([...main.querySelectorAll("[data-part]")].map((element) => [element.dataset.part, element]));
}
