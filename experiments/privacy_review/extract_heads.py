"""Crops frontal heads from photographs, at most one from each, as RGBA. Needs OpenCV, which also finds the outlines."""

from pathlib import Path

import cv2
import numpy as np
import typer

SIZE = 64


def extract_heads(image_directory: Path, cascade_path: Path, output_directory: Path, head_count: int = 100) -> None:
    classifier, heads = cv2.CascadeClassifier(str(cascade_path)), []
    rows, columns = np.indices((SIZE, SIZE)) / SIZE - 0.5
    radii = np.hypot(rows, columns / 0.8)
    priors = np.select(
        [radii < 0.3, radii < 0.46, radii < 0.58], [cv2.GC_FGD, cv2.GC_PR_FGD, cv2.GC_PR_BGD], cv2.GC_BGD
    )
    for path in sorted(image_directory.glob("*.jpg")):
        image = cv2.imread(str(path))
        for x, y, width, _ in classifier.detectMultiScale(image, 1.2, 9, minSize=(40, 40))[:1]:
            left, top, size = round(x - 0.2 * width), round(y - 0.32 * width), round(1.4 * width)
            if (crop := image[top : top + size, left : left + size]).shape[:2] == (size, size):
                crop = cv2.resize(crop, (SIZE, SIZE), interpolation=cv2.INTER_AREA)
                labels = cv2.grabCut(crop, priors.astype(np.uint8), None, None, None, 3, cv2.GC_INIT_WITH_MASK)[0]
                heads.append(np.dstack([crop, 255 * (labels & 1)]))
        if len(heads) == head_count:
            break
    output_directory.mkdir(exist_ok=True)
    for index, head in enumerate(heads):
        cv2.imwrite(str(output_directory / f"{index:03}.png"), head)


if __name__ == "__main__":
    typer.run(extract_heads)
